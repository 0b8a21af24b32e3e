package org.tamberlane.escrow.message;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What became of bids, on its way to the ledger. */
public sealed interface NoticeMessage extends Message {
    /** Up: wins and final losses to commit. The sender repeats them until it has their receipts. */
    record Notices(int shard, long batch, PackedNotices notices) implements NoticeMessage {
        public Notices(int shard, long batch, List<Notice> notices) {
            this(shard, batch, PackedNotices.of(notices));
        }

        public boolean hasOnlyLosses() {
            return notices.losses() == notices.size();
        }

        /** Whether it comes from a spool. */
        public boolean isForwarded() {
            return notices.isForwarded();
        }

        @Override
        public MessageType type() {
            return MessageType.NOTICES;
        }

        @Override
        public void write(WireWriter out, int format) {
            notices.write(out.number(batch));
        }

        static Notices read(WireReader in, int shard, int format) {
            return new Notices(shard, in.number(), PackedNotices.read(in, format));
        }
    }

    /**
     * Up, to the ledger, repeated: what a bidder's uncommitted wins have reserved, which must not lapse. It covers all
     * that were taken under an older stamp and are nearly due, and replaces any claims with an older stamp.
     *
     * @param taker as in those wins' {@link TakenBy}
     * @param stampMillis about the newest that the bidder has heard, so the claims of one that has gone deaf expire
     * @param largest at most {@link #MOST_LISTED}, which include the largest accounts'. One account may have several
     * @param otherCampaigns those of the accounts that are neither listed nor in a group
     * @param otherNanoUsd the most that is claimed in any of those accounts
     * @param bids some of those that {@code largest} and {@code groups} sum, so that the leader can leave out the ones
     *     on record. They are {@link BidNames} once every node can read those
     * @param groups the accounts that are not listed, unless they are too many
     * @param partial some of the taker's wins can't be read, so the claims that these replace must stand until they expire
     */
    record Claims(
            int shard,
            long taker,
            long stampMillis,
            List<Claim> largest,
            BitSet otherCampaigns,
            long otherNanoUsd,
            Collection<Bid> bids,
            List<ClaimGroup> groups,
            boolean partial)
            implements NoticeMessage {
        public static final int MOST_LISTED = 1_000;

        private static final Tag<Boolean> PARTIAL = Tag.ofFlag(1);

        /** Claims for all of the taker's wins. */
        public Claims(
                int shard,
                long taker,
                long stampMillis,
                List<Claim> largest,
                BitSet otherCampaigns,
                long otherNanoUsd,
                Collection<Bid> bids,
                List<ClaimGroup> groups) {
            this(shard, taker, stampMillis, largest, otherCampaigns, otherNanoUsd, bids, groups, false);
        }

        /** Claims that name no bids, and have no groups. */
        public Claims(
                int shard,
                long taker,
                long stampMillis,
                List<Claim> largest,
                BitSet otherCampaigns,
                long otherNanoUsd) {
            this(shard, taker, stampMillis, largest, otherCampaigns, otherNanoUsd, List.of(), List.of());
        }

        public Claims asPartial() {
            return new Claims(shard, taker, stampMillis, largest, otherCampaigns, otherNanoUsd, bids, groups, true);
        }

        /** How many items it takes to send or log. */
        public int size() {
            return 1
                    + Math.max(largest.size(), itemsOfBids())
                    + otherCampaigns.length() / Long.SIZE
                    + groups.stream().mapToInt(ClaimGroup::size).sum();
        }

        /** At most {@link #MOST_LISTED}. */
        public int itemsOfBids() {
            return bids instanceof BidNames names ? names.items() : bids.size();
        }

        public boolean isEmpty() {
            return largest.isEmpty();
        }

        @Override
        public MessageType type() {
            return MessageType.CLAIMS;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(taker).number(stampMillis).records(largest, Claim::write);
            out.bytes(otherCampaigns.toByteArray()).number(otherNanoUsd);
            out.records(bids instanceof BidNames ? List.of() : bids, Bid::write);
            out.list(groups, ClaimGroupRun::write);
            (bids instanceof BidNames names ? names : BidNames.NONE).write(out);
            out.tagged(PARTIAL, partial);
        }

        public static Claims read(WireReader in, int shard) {
            long taker = in.amount();
            long stampMillis = in.amount();
            List<Claim> largest = in.records(Claim::read);
            BitSet otherCampaigns = BitSet.valueOf(in.bytes());
            long otherNanoUsd = in.amount();
            List<Bid> wholeBids = in.more() ? in.records(Bid::read) : List.of();
            List<ClaimGroup> groups =
                    in.more() ? in.list(ClaimGroup.MOST_ACCOUNTS, new ClaimGroupRun()::read) : List.of();
            BidNames names = in.more() ? BidNames.read(in) : BidNames.NONE;
            Collection<Bid> bids = names.isEmpty() ? wholeBids : names;
            return new Claims(
                    shard, taker, stampMillis, largest, otherCampaigns, otherNanoUsd, bids, groups, in.tagged(PARTIAL));
        }
    }

    /**
     * Down: a receipt for each notice of a batch, in order, once the batch has committed.
     *
     * @param repeats about how many of its wins changed nothing
     * @param behind such wins are queuing for the log, so reports and claims should leave it to them
     * @param usualMillis how long the sender of this message needs for a batch when nothing queues
     */
    record Receipts(int shard, long batch, List<Receipt> receipts, int repeats, boolean behind, int usualMillis)
            implements NoticeMessage {
        private static final Receipt[] RECEIPTS = Receipt.values();

        public Receipts(int shard, long batch, List<Receipt> receipts, int repeats) {
            this(shard, batch, receipts, repeats, false, 0);
        }

        public Receipts(int shard, long batch, List<Receipt> receipts) {
            this(shard, batch, receipts, 0);
        }

        @Override
        public MessageType type() {
            return MessageType.RECEIPTS;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(batch).list(receipts, WireWriter::choice);
            out.number(repeats).flag(behind).number(usualMillis);
        }

        static Receipts read(WireReader in, int shard) {
            return new Receipts(
                    shard,
                    in.number(),
                    in.list(item -> item.choice(RECEIPTS)),
                    in.index(),
                    in.more() && in.flag(),
                    in.more() ? in.index() : 0);
        }
    }

    /**
     * Up, to the ledger, sent once: how many bids a bidder has sent since it last said so. Losing one only delays the
     * finding that an exchange's notices have stopped.
     *
     * @param id a random number, which tells a repeat
     * @param fromStampMillis none of those bids has an older stamp
     */
    record BidsSent(int shard, long id, long fromStampMillis, List<BidCount> counts) implements NoticeMessage {
        @Override
        public MessageType type() {
            return MessageType.BIDS_SENT;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(id).number(fromStampMillis).records(counts, BidCount::write);
        }

        static BidsSent read(WireReader in, int shard) {
            return new BidsSent(shard, in.number(), in.amount(), in.records(BidCount::read));
        }
    }
}
