package org.tamberlane.escrow;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.escrow.wallet.WindowNotes;
import org.tamberlane.escrow.wire.Format;

/** A wallet and two brokers under a ledger that has one campaign and grants whatever is wanted. */
final class Rig implements Wallet.Listener {
    static final long BID = 1_000;
    static final long REVISION = 1;

    final Wallet wallet;
    final ReplicaEndpoint replica;
    final Map<String, Broker> brokers = new HashMap<>();
    final Map<Long, LedgerLease> leases = new HashMap<>();

    /** Say which messages to or from a broker are lost. */
    Predicate<Hop> lost = hop -> false;

    /** How much longer than usual each of the others takes. */
    ToIntFunction<Hop> delayMillis = hop -> 0;

    /** A monotonic clock may start anywhere. */
    long nowNanos = -9_000 * Terms.NANOS_PER_MILLI;

    boolean grants = true;
    long term = 1;
    long epoch;

    /** What the ledger says of the fleet's size. */
    int fleetBidders;

    record Hop(String broker, boolean withLedger, Message message) {}

    private Feed<Listing> listings = new Feed<>();
    private final Queue<Runnable> inFlight = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Runnable> unread = new ArrayDeque<>();
    private boolean walletStalled;
    private long ledgerMillis;

    /** What the next listing says. */
    long bidNanoUsd;

    /** For how long the bidder was last allowed to go on at its old price, when it heard a new one. */
    long oldPriceNanos;

    /** One for each slice that is opened or relisted. */
    int pricesHeard;

    private long pricedNanoUsd;

    Rig() {
        this(BID);
    }

    Rig(long bidNanoUsd) {
        this(bidNanoUsd, Bid.UNTAGGED);
    }

    Rig(long bidNanoUsd, long epoch) {
        this.bidNanoUsd = bidNanoUsd;
        this.epoch = epoch;
        replica = new ReplicaEndpoint(
                0,
                "ledger",
                () -> new ReplicaView(term, "ledger", List.of("ledger"), false),
                this::toBroker,
                this::answer,
                random,
                nowNanos);
        wallet = new Wallet(
                0,
                "bidder",
                "here",
                List.of("a", "b"),
                (name, message) -> carry(
                        new Hop(name, false, message), () -> brokers.get(name).fromBidder("bidder", message, nowNanos)),
                this,
                WindowNotes.Disk.NONE,
                random,
                nowNanos);
        startBrokers();
        list(1, true);
        // Long enough to settle on the first broker, whichever answered first.
        run(5_000);
    }

    /** New books, which count their listings from the start. */
    void foundAnew(long newEpoch) {
        epoch = newEpoch;
        listings = new Feed<>();
        list(1, true);
    }

    void startBrokers() {
        for (String name : List.of("a", "b")) {
            brokers.put(
                    name,
                    new Broker(
                            name,
                            "here",
                            1,
                            () -> List.of("ledger"),
                            (ledger, message) ->
                                    carry(new Hop(name, true, message), () -> replica.receive(name, message, nowNanos)),
                            (bidder, message) -> carry(new Hop(name, false, message), () -> toWallet(name, message)),
                            random,
                            nowNanos));
        }
    }

    void list(int generation, boolean open) {
        listings.add(new Listing(
                listings.lastSequence() + 1, 0, generation, 0, open, REVISION, bidNanoUsd, false, 0, Standing.ONE));
    }

    void listMore(int campaigns) {
        for (int campaign = 1; campaign <= campaigns; campaign++) {
            listings.add(new Listing(
                    listings.lastSequence() + 1, campaign, 1, 0, true, REVISION, BID, false, 0, Standing.ONE));
        }
    }

    void listStanding(int campaign, int bids) {
        listStanding(campaign, new Standing(bids, 0, 0));
    }

    void listStanding(int campaign, Standing standing) {
        listings.add(new Listing(listings.lastSequence() + 1, campaign, 1, 0, true, REVISION, BID, false, 0, standing));
    }

    void run(long millis) {
        for (long left = millis; left > 0; left -= 10) {
            nowNanos += 10 * Terms.NANOS_PER_MILLI;
            ledgerMillis += 10;
            for (int due = inFlight.size(); due > 0; due--) {
                inFlight.remove().run();
            }
            brokers.values().forEach(broker -> broker.tick(nowNanos));
            if (!walletStalled) {
                wallet.tick(nowNanos);
                while (!unread.isEmpty()) {
                    unread.remove().run();
                }
            }
            replica.tick(nowNanos);
            leases.values().forEach(lease -> lease.expireIfOverdue(ledgerMillis));
        }
    }

    /** Runs all but the wallet, whose next tick comes before it reads what has arrived meanwhile. */
    void stallWallet(long millis) {
        walletStalled = true;
        run(millis);
        walletStalled = false;
    }

    boolean bid() {
        return bid(0);
    }

    boolean bid(int campaign) {
        var permit = wallet.permit();
        int row = permit.isValid(nowNanos) ? permit.reserve(campaign, REVISION, BID) : Permit.REFUSED;
        if (row != Permit.REFUSED) {
            permit.commit(row, BID, 0, 0);
        }
        return row != Permit.REFUSED;
    }

    long unspentNanoUsd() {
        return leases.values().stream().mapToLong(LedgerLease::unspentNanoUsd).sum();
    }

    long usedNanoUsd() {
        return leases.values().stream().mapToLong(LedgerLease::usedNanoUsd).sum();
    }

    long usedStampMillis() {
        return leases.values().stream()
                .mapToLong(LedgerLease::usedStampMillis)
                .max()
                .orElse(0);
    }

    @Override
    public void defined(List<Definition> definitions) {}

    @Override
    public void priced(int campaign, long nanoUsd, long oldUntilNanos) {
        pricesHeard++;
        if (nanoUsd != pricedNanoUsd) {
            pricedNanoUsd = nanoUsd;
            oldPriceNanos = oldUntilNanos - nowNanos;
        }
    }

    @Override
    public void worthTrying(int campaign) {}

    private void answer(String broker, Message message) {
        if (message instanceof LeaseMessage.Open open) {
            long id = leases.size() + 1L;
            leases.put(id, new LedgerLease(ledgerMillis));
            toBroker(broker, new LeaseMessage.Opened(0, open.nonce(), id));
        } else if (message instanceof LeaseMessage.Renewal renewal) {
            LedgerLease lease = leases.get(renewal.lease());
            List<Grant> granted = lease.renew(
                    renewal,
                    ledgerMillis,
                    report -> grants
                            && report.generation()
                                    == listings.get(report.campaign()).generation());
            List<Listing> page = listings.page(renewal.listingsSeen(), LeaseMessage.Reply.MOST_LISTINGS, _ -> 1);
            var permit = new PermitTerms(
                    Long.MAX_VALUE,
                    ledgerMillis + Terms.BROKER_PERMIT_MILLIS,
                    ledgerMillis + Terms.PERMIT_MILLIS,
                    List.of());
            boolean more = !page.isEmpty() && page.getLast().sequence() < listings.lastSequence();
            toBroker(
                    broker,
                    lease.hasEnded()
                            ? new LeaseMessage.Ended(0, renewal.lease())
                            : new LeaseMessage.Reply(
                                            0,
                                            renewal.lease(),
                                            renewal.sequence(),
                                            permit,
                                            false,
                                            Stops.NONE,
                                            granted,
                                            page,
                                            more,
                                            new LedgerTerms(Format.OLDEST_LIVE, 0, 0, 0, epoch, 0, 0, List.of()))
                                    .inFleetOf(fleetBidders));
        }
    }

    private void toWallet(String broker, Message message) {
        if (walletStalled) {
            unread.add(() -> wallet.receive(broker, message, nowNanos));
        } else {
            wallet.receive(broker, message, nowNanos);
        }
    }

    private void toBroker(String broker, Message message) {
        carry(new Hop(broker, true, message), () -> brokers.get(broker).fromLedger("ledger", message, nowNanos));
    }

    private void carry(Hop hop, Runnable delivery) {
        if (!lost.test(hop)) {
            deliverAt(ledgerMillis + 10 + delayMillis.applyAsInt(hop), delivery);
        }
    }

    private void deliverAt(long dueMillis, Runnable delivery) {
        inFlight.add(() -> {
            if (ledgerMillis >= dueMillis) {
                delivery.run();
            } else {
                deliverAt(dueMillis, delivery);
            }
        });
    }
}
