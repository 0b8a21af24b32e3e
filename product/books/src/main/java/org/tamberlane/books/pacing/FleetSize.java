package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;

/** About how many bidders there are. It follows the brokers' count only when that has settled more than a fifth away. */
final class FleetSize {
    /** A bidder that changes brokers is counted twice, for less than this. */
    private static final long SETTLED_MILLIS = 1_000;

    private final Long2IntOpenHashMap biddersByLease = new Long2IntOpenHashMap();

    /** A dead broker's bidders are counted twice until its lease ends, so only a count that every broker confirms settles. */
    private final LongOpenHashSet confirmingLeases = new LongOpenHashSet();

    private int bidders;
    private int earlierBidders;
    private boolean counted;
    private int settling;
    private long settlingSinceMillis;

    void hear(BrokerLease lease, Renewal renewal) {
        biddersByLease.put(lease.id(), renewal.bidders());
        confirmingLeases.add(lease.id());
        earlierBidders = earlierBidders > 0 ? earlierBidders : renewal.fleetBidders();
    }

    void recount(ShardState state) {
        biddersByLease.keySet().removeIf((long id) -> {
            BrokerLease lease = state.lease(id);
            return lease == null || lease.hasEnded();
        });
        confirmingLeases.retainAll(biddersByLease.keySet());
        if (state.leases().stream()
                .anyMatch(
                        lease -> lease.wasRenewed() && !lease.hasEnded() && !biddersByLease.containsKey(lease.id()))) {
            return;
        }
        long now = state.timeline().ledgerMillis();
        int sum = (int)
                Math.min(biddersByLease.values().intStream().asLongStream().sum(), Integer.MAX_VALUE);
        if (isFar(sum, settling)) {
            settling = sum;
            settlingSinceMillis = now;
            confirmingLeases.clear();
        } else if (now - settlingSinceMillis >= SETTLED_MILLIS
                && confirmingLeases.containsAll(biddersByLease.keySet())) {
            bidders = isFar(sum, bidders) ? sum : bidders;
            counted = true;
        }
    }

    /** Zero until every broker has been heard. */
    int bidders() {
        return bidders;
    }

    /** For replies. The count waits for dead brokers' leases to end, and a broker that starts meanwhile needs the last one. */
    int lastKnownBidders() {
        return bidders > 0 ? bidders : earlierBidders;
    }

    boolean isCounted() {
        return counted;
    }

    int brokers() {
        return biddersByLease.size();
    }

    /** Bidders and brokers. */
    long holders() {
        return (long) bidders + biddersByLease.size();
    }

    private static boolean isFar(long count, long from) {
        return Math.abs(count - from) > from / 5;
    }
}
