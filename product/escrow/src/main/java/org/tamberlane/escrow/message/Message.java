package org.tamberlane.escrow.message;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.PackedNotices;

/**
 * Everything that nodes say to each other about money. The same messages run between bidder and broker and between
 * broker and ledger. Any of them may be lost, repeated or reordered.
 */
public sealed interface Message {
    int shard();

    /** Whether only a ledger node may send it to another. */
    default boolean isBetweenReplicas() {
        return this instanceof Hold || this instanceof HoldNoted || this instanceof Forward || this instanceof Return;
    }

    /**
     * Up: asks for a new lease. A repeat opens another, which expires empty.
     *
     * @param nonce a random number that no other holder sees, which becomes the lease's key
     * @param stranded from a bidder that is losing its broker, so that even a short permit is worth having
     */
    record Open(int shard, long nonce, String holder, String region, boolean stranded) implements Message {
        public Open(int shard, long nonce, String holder, String region) {
            this(shard, nonce, holder, region, false);
        }
    }

    /**
     * Down: the new lease. It carries no permit yet.
     *
     * @param epoch from a broker, which gives no reply to a bidder whose listings are ahead, as those of other books may be
     */
    record Opened(int shard, long nonce, long lease, long epoch) implements Message {
        public Opened(int shard, long nonce, long lease) {
            this(shard, nonce, lease, Bid.UNTAGGED);
        }
    }

    /**
     * Up: keeps a lease alive and asks for a permit.
     *
     * @param sequence counts this lease's renewals from 1
     * @param lastReply the sequence of the newest reply that the holder has applied
     * @param listingsSeen the sequence of the newest listing that the holder has
     * @param closing the holder has stopped for good, so all that it has not reported as used is returned
     * @param watermarkMillis only in stored log entries of format 2, where it holds up the closing of periods
     * @param reports every account that changed since the last acknowledged renewal
     * @param key the nonce that opened the lease, which shows that the sender is its holder
     * @param bidders how many a broker lends to
     * @param wantsStanding a bidder wants each campaign's standing money on top of what it reports, or with no report
     * @param fleetBidders the size of the fleet as the holder last heard it, or zero, for a grantor that has heard none
     * @param wallMillis the latest wall clock of the holder and those that it lends to, or zero
     */
    record Renewal(
            int shard,
            long lease,
            long sequence,
            long lastReply,
            long listingsSeen,
            boolean closing,
            long watermarkMillis,
            List<Report> reports,
            long key,
            int bidders,
            boolean wantsStanding,
            int fleetBidders,
            long wallMillis)
            implements Message {
        /** Fits no lease. */
        public static final long NO_KEY = 0;
        /** No win is overdue. */
        public static final long NO_WATERMARK = Long.MAX_VALUE;

        public Renewal(
                int shard,
                long lease,
                long sequence,
                long lastReply,
                long listingsSeen,
                boolean closing,
                List<Report> reports) {
            this(shard, lease, sequence, lastReply, listingsSeen, closing, NO_WATERMARK, reports, NO_KEY, 0, false, 0);
        }

        public Renewal(
                int shard,
                long lease,
                long sequence,
                long lastReply,
                long listingsSeen,
                boolean closing,
                long watermarkMillis,
                List<Report> reports,
                long key,
                int bidders,
                boolean wantsStanding,
                int fleetBidders) {
            this(
                    shard,
                    lease,
                    sequence,
                    lastReply,
                    listingsSeen,
                    closing,
                    watermarkMillis,
                    reports,
                    key,
                    bidders,
                    wantsStanding,
                    fleetBidders,
                    0);
        }

        /** A broker's. */
        public Renewal(
                int shard,
                long lease,
                long sequence,
                long lastReply,
                long listingsSeen,
                boolean closing,
                long watermarkMillis,
                List<Report> reports,
                long key,
                int bidders) {
            this(
                    shard,
                    lease,
                    sequence,
                    lastReply,
                    listingsSeen,
                    closing,
                    watermarkMillis,
                    reports,
                    key,
                    bidders,
                    false,
                    0);
        }

        /** With one more clock's reading. */
        public Renewal seenAt(long otherWallMillis) {
            return new Renewal(
                    shard,
                    lease,
                    sequence,
                    lastReply,
                    listingsSeen,
                    closing,
                    watermarkMillis,
                    reports,
                    key,
                    bidders,
                    wantsStanding,
                    fleetBidders,
                    Math.max(wallMillis, otherWallMillis));
        }

        public boolean hasKey(long leaseKey) {
            return key == leaseKey && key != NO_KEY;
        }
    }

    /**
     * Down: acknowledges the renewal of the same sequence, and permits bidding once grants and listings are applied.
     *
     * @param permit not to be used while there are {@code moreListings}
     * @param leaving the grantor is shutting down, so the holder should move to another
     * @param grants every grant that changed since the last acknowledged reply
     * @param listings a page of those newer than the holder's, oldest first
     * @param terms those that the ledger gave with this stamp
     * @param bidders about how many the whole fleet has, or zero if that is not known
     * @param filling a broker has yet to fetch or to send the standing money of this lease
     */
    record Reply(
            int shard,
            long lease,
            long sequence,
            PermitTerms permit,
            boolean leaving,
            Stops stops,
            List<Grant> grants,
            List<Listing> listings,
            boolean moreListings,
            LedgerTerms terms,
            int bidders,
            boolean filling)
            implements Message {
        public static final int MOST_LISTINGS = 20_000;

        /** Beyond this a broker grants only what the renewal asked for, and the bidder should soon renew again. */
        public static final int MOST_GRANTS = 8_000;

        /** As the books give it. They do not count bidders. */
        public Reply(
                int shard,
                long lease,
                long sequence,
                PermitTerms permit,
                boolean leaving,
                Stops stops,
                List<Grant> grants,
                List<Listing> listings,
                boolean moreListings,
                LedgerTerms terms) {
            this(shard, lease, sequence, permit, leaving, stops, grants, listings, moreListings, terms, 0, false);
        }

        public Reply inFleetOf(int count) {
            return new Reply(
                    shard,
                    lease,
                    sequence,
                    permit,
                    leaving,
                    stops,
                    grants,
                    listings,
                    moreListings,
                    terms,
                    count,
                    filling);
        }
    }

    /** Down: the answer to a renewal of a lease that has expired, has closed or never existed. */
    record Ended(int shard, long lease) implements Message {}

    /**
     * Up: asks for a page of the definitions that follow a sequence.
     *
     * @param packed the answer may be {@link PackedDefinitions}
     */
    record FetchDefinitions(int shard, long after, boolean packed) implements Message {}

    /** Down, to a bidder: a page of {@link Definitions} that is so many bytes long when it is inflated. */
    @SuppressWarnings("ArrayRecordComponent")
    record PackedDefinitions(int shard, long after, int length, byte[] bytes) implements Message {}

    /** Down: one page, oldest first. */
    record Definitions(int shard, long after, List<Definition> definitions) implements Message {
        /** A page holds about this much, or one larger definition. */
        public static final int PAGE_BYTES = 1 << 20;

        public static Definitions page(FetchDefinitions fetch, Feed<Definition> feed) {
            return new Definitions(
                    fetch.shard(), fetch.after(), feed.page(fetch.after(), PAGE_BYTES, item -> item.offer().length));
        }
    }

    /** Up: wins and final losses to commit. The sender repeats them until it has their receipts. */
    record Notices(int shard, long batch, PackedNotices notices) implements Message {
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
    }

    /**
     * Up, to the ledger, repeated: what a bidder's uncommitted wins have reserved, which must not lapse. It covers all
     * that were taken under an older stamp and are nearly due, and replaces any claims with an older stamp.
     *
     * @param taker as in those wins' {@link Custody}
     * @param stampMillis about the newest that the bidder has heard, so the claims of one that has gone deaf expire
     * @param largest at most {@link #MOST_LISTED}, which include the largest accounts'. One account may have several
     * @param otherCampaigns those of the accounts that are neither listed nor in a group
     * @param otherNanoUsd the most that is claimed in any of those accounts
     * @param bids up to {@link #MOST_LISTED} of those that {@code largest} sums, so that the leader can leave out the
     *     ones on record
     * @param groups the accounts that are not listed, unless they are too many
     */
    record Claims(
            int shard,
            long taker,
            long stampMillis,
            List<Claim> largest,
            BitSet otherCampaigns,
            long otherNanoUsd,
            List<Bid> bids,
            List<ClaimGroup> groups)
            implements Message {
        public static final int MOST_LISTED = 1_000;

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

        /** How many items it takes to send or log. */
        public int size() {
            return 1
                    + Math.max(largest.size(), bids.size())
                    + otherCampaigns.length() / Long.SIZE
                    + groups.stream().mapToInt(ClaimGroup::size).sum();
        }

        public boolean isEmpty() {
            return largest.isEmpty();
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
            implements Message {
        public Receipts(int shard, long batch, List<Receipt> receipts, int repeats) {
            this(shard, batch, receipts, repeats, false, 0);
        }

        public Receipts(int shard, long batch, List<Receipt> receipts) {
            this(shard, batch, receipts, 0);
        }
    }

    /**
     * Up, to the ledger, sent once: how many bids a bidder has sent since it last said so. Losing one only delays the
     * finding that an exchange's notices have stopped.
     *
     * @param id a random number, which tells a repeat
     * @param fromStampMillis none of those bids has an older stamp
     */
    record BidsSent(int shard, long id, long fromStampMillis, List<BidCount> counts) implements Message {}

    /**
     * Broker to every replica, repeated: asks whether its bidders may go on.
     *
     * @param takesStops the broker obeys {@link PermitVote#stops}. An older one gets a shorter permit in their place
     */
    record PermitQuery(int shard, long id, FeedPosition applied, boolean takesStops) implements Message {}

    /**
     * A replica's answer.
     *
     * @param permitNanos how long they may bid, counted from when the query was sent
     * @param coveredNanos for how far back the replica knows every hold; the broker must have older edits from the log
     * @param held the campaigns that they must not bid for
     * @param memberLists the shard's members: one list, or more just after a change
     * @param heldFrom nor for any campaign of this number or higher; {@link Hold#EVERY_CAMPAIGN} holds none
     * @param route what becomes of messages for the leader of {@code term} that are sent to this replica
     * @param stops the regions and exchanges that they must not bid for
     */
    record PermitVote(
            int shard,
            long query,
            long permitNanos,
            long coveredNanos,
            List<Integer> held,
            List<List<String>> memberLists,
            long term,
            Route route,
            int heldFrom,
            Stops stops)
            implements Message {
        /** The order is part of the format. */
        public enum Route {
            NONE,
            FORWARDS,
            LEADS
        }
    }

    /**
     * From the replica that took an edit to every other, repeated: no permit may outlast the edit by more than its length.
     *
     * @param sentNanos the sender's clock, which the answer repeats
     * @param urgent bidding for the campaign is to stop at once
     * @param settledAt how far a broker must have come to have the edit; null until that is committed
     * @param andNewer it holds every campaign of a higher number too
     * @param only the regions and exchanges that it is about. An older replica takes it to be about all
     */
    record Hold(
            int shard,
            long id,
            long sentNanos,
            int campaign,
            boolean urgent,
            @Nullable FeedPosition settledAt,
            boolean andNewer,
            Stops only)
            implements Message {
        /** For a bulk edit or the stop switch. */
        public static final int EVERY_CAMPAIGN = Integer.MAX_VALUE;

        /** For a hold that only shows that a majority is in reach. */
        public static final int NO_CAMPAIGN = EVERY_CAMPAIGN - 1;
    }

    /**
     * The answer to a hold.
     *
     * @param sinceNanos when the replica first heard of it, by its own clock. It changes if the replica forgot the hold.
     * @param gated the replica takes no entries yet, so it can't help to commit the edit
     */
    record HoldNoted(
            int shard,
            long id,
            long sentNanos,
            boolean settled,
            List<List<String>> memberLists,
            long sinceNanos,
            boolean gated)
            implements Message {}

    /** Follower to leader: a broker's message. */
    record Forward(int shard, String broker, Message message) implements Message {}

    /** Leader to follower: the answer to pass back. */
    record Return(int shard, String broker, Message message) implements Message {}
}
