package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * All that is remembered of a bid. It travels in the notice URL's token, so no node keeps it.
 *
 * @param day the budget day, as an epoch day
 * @param lease the bidder's lease
 * @param number dense for each bidder thread and shard
 * @param quantityMillionths the impression's quantity multiplier, usually 1,000,000
 * @param timeMillis the bidder's wall time, for the win log only
 * @param epoch the tag of the books in which its campaign number and lease mean something
 * @param source stands for the exchange and the bidder's region, or is {@link #NO_SOURCE}
 * @param user the keyed hash of the user whose frequency caps its win counts against, or zero
 * @param otherUsers those of the user's further ids
 * @param fees its campaign's {@link Fees} when it was made, packed. What it reserved includes them
 */
public record Bid(
        int shard,
        int campaign,
        int generation,
        int day,
        long lease,
        int thread,
        long number,
        long stampMillis,
        long reservedNanoUsd,
        long quantityMillionths,
        long timeMillis,
        String exchange,
        String creative,
        String requestId,
        String impId,
        long epoch,
        int source,
        long user,
        ForeignBid foreign,
        List<Long> otherUsers,
        long fees) {
    /** The epoch of books that began before epochs had tags. */
    public static final long UNTAGGED = 0;

    /** Set in the tags that were drawn at random. The older ones are wall times, which lie far below. */
    private static final long RANDOM_EPOCH = 1L << 62;

    /** The source of a bid from before bids named one. */
    public static final int NO_SOURCE = 0;

    private static final Tag<Long> FEES = Tag.ofLong(1);

    /** A bid without fees. */
    public Bid(
            int shard,
            int campaign,
            int generation,
            int day,
            long lease,
            int thread,
            long number,
            long stampMillis,
            long reservedNanoUsd,
            long quantityMillionths,
            long timeMillis,
            String exchange,
            String creative,
            String requestId,
            String impId,
            long epoch,
            int source,
            long user,
            ForeignBid foreign,
            List<Long> otherUsers) {
        this(
                shard,
                campaign,
                generation,
                day,
                lease,
                thread,
                number,
                stampMillis,
                reservedNanoUsd,
                quantityMillionths,
                timeMillis,
                exchange,
                creative,
                requestId,
                impId,
                epoch,
                source,
                user,
                foreign,
                otherUsers,
                0);
    }

    /** A bid in dollars that names no user. */
    public Bid(
            int shard,
            int campaign,
            int generation,
            int day,
            long lease,
            int thread,
            long number,
            long stampMillis,
            long reservedNanoUsd,
            long quantityMillionths,
            long timeMillis,
            String exchange,
            String creative,
            String requestId,
            String impId,
            long epoch,
            int source) {
        this(
                shard,
                campaign,
                generation,
                day,
                lease,
                thread,
                number,
                stampMillis,
                reservedNanoUsd,
                quantityMillionths,
                timeMillis,
                exchange,
                creative,
                requestId,
                impId,
                epoch,
                source,
                0,
                ForeignBid.NONE,
                List.of());
    }

    /** A bid in the {@link #UNTAGGED} epoch. */
    public Bid(
            int shard,
            int campaign,
            int generation,
            int day,
            long lease,
            int thread,
            long number,
            long stampMillis,
            long reservedNanoUsd,
            long quantityMillionths,
            long timeMillis,
            String exchange,
            String creative,
            String requestId,
            String impId) {
        this(
                shard,
                campaign,
                generation,
                day,
                lease,
                thread,
                number,
                stampMillis,
                reservedNanoUsd,
                quantityMillionths,
                timeMillis,
                exchange,
                creative,
                requestId,
                impId,
                UNTAGGED,
                NO_SOURCE);
    }

    /** The tag of a new epoch, from a positive random number. */
    public static long randomEpoch(long nonce) {
        return nonce | RANDOM_EPOCH;
    }

    public static boolean isRandomEpoch(long epoch) {
        return epoch >= RANDOM_EPOCH;
    }

    /** The bid's id, unique in the cluster. A random epoch is part of it, since a restore may give a lease's id again. */
    public String id() {
        return idPrefix(shard, epoch, lease, thread) + Long.toString(number, 36);
    }

    /** What comes before the number, which is in base 36. */
    public static String idPrefix(int shard, long epoch, long lease, int thread) {
        String books =
                isRandomEpoch(epoch) ? shard + "-" + Long.toString(epoch - RANDOM_EPOCH, 36) : String.valueOf(shard);
        return books + "-" + Long.toString(lease, 36) + "-" + thread + "-";
    }

    /** The lease that the ledger knows the bid's account by. */
    public long brokerLease() {
        return Terms.brokerLease(lease);
    }

    /** The most that its exchange may bill: what it reserved, less fees. */
    public long mediaNanoUsd() {
        return Fees.mediaWithinNanoUsd(fees, reservedNanoUsd, quantityMillionths);
    }

    /** The same bid without what only the win log needs. */
    public Bid forLoss() {
        return new Bid(
                shard,
                campaign,
                generation,
                day,
                lease,
                thread,
                number,
                stampMillis,
                reservedNanoUsd,
                0,
                0,
                "",
                "",
                "",
                "",
                epoch,
                source);
    }

    public static void write(WireWriter out, Bid bid) {
        out.number(bid.shard()).number(bid.campaign()).number(bid.generation()).number(bid.day());
        out.number(bid.lease()).number(bid.thread()).number(bid.number()).number(bid.stampMillis());
        out.number(bid.reservedNanoUsd()).number(bid.quantityMillionths()).number(bid.timeMillis());
        out.text(bid.exchange()).text(bid.creative()).text(bid.requestId()).text(bid.impId());
        if (out.has(Format.RECORDS)) {
            out.number(bid.epoch());
        }
        if (out.has(Format.SOURCES)) {
            out.number(bid.source());
        }
        if (out.fills()
                || bid.user() != 0
                || bid.foreign().exists()
                || !bid.otherUsers().isEmpty()) {
            out.number(bid.user())
                    .number(bid.foreign().currency())
                    .number(bid.foreign().costNanos());
            bid.otherUsers().forEach(out::number);
            for (int i = bid.otherUsers().size(); out.fills() && i < BidField.OTHER_USERS.size(); i++) {
                out.number(0);
            }
        }
        out.tagged(FEES, bid.fees());
    }

    public static Bid read(WireReader in) {
        return new Bid(
                in.index(),
                in.index(),
                in.index(),
                in.index(),
                in.amount(),
                in.index(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.number(),
                in.text(),
                in.text(),
                in.text(),
                in.text(),
                in.more() ? in.number() : Bid.UNTAGGED,
                in.more() ? in.index() : Bid.NO_SOURCE,
                in.more() ? in.number() : 0,
                in.more() ? ForeignBid.of(in.index(), in.amount()) : ForeignBid.NONE,
                in.more() ? readOtherUsers(in) : List.of(),
                in.tagged(FEES));
    }

    private static List<Long> readOtherUsers(WireReader in) {
        return BidField.OTHER_USERS.stream()
                .map(_ -> in.more() ? in.number() : 0)
                .filter(user -> user != 0)
                .toList();
    }
}
