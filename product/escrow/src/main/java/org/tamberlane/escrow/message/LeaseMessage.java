package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The life of a lease, between bidder and broker and between broker and ledger. */
public sealed interface LeaseMessage extends Message {
    /**
     * Up: asks for a new lease. A repeat opens another, which expires empty.
     *
     * @param nonce a random number that no other holder sees, which becomes the lease's key
     * @param stranded from a bidder that is losing its broker, so that even a short permit is worth having
     */
    record Open(int shard, long nonce, String holder, String region, boolean stranded) implements LeaseMessage {
        public Open(int shard, long nonce, String holder, String region) {
            this(shard, nonce, holder, region, false);
        }

        @Override
        public MessageType type() {
            return MessageType.OPEN;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(nonce).text(holder).text(region).flag(stranded);
        }

        static Open read(WireReader in, int shard) {
            return new Open(shard, in.number(), in.text(), in.text(), in.more() && in.flag());
        }
    }

    /**
     * Down: the new lease. It carries no permit yet.
     *
     * @param epoch from a broker, which gives no reply to a bidder whose listings are ahead, as those of other books may be
     */
    record Opened(int shard, long nonce, long lease, long epoch) implements LeaseMessage {
        public Opened(int shard, long nonce, long lease) {
            this(shard, nonce, lease, Bid.UNTAGGED);
        }

        @Override
        public MessageType type() {
            return MessageType.OPENED;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(nonce).number(lease).number(epoch);
        }

        static Opened read(WireReader in, int shard) {
            return new Opened(shard, in.number(), in.amount(), in.more() ? in.number() : Bid.UNTAGGED);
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
     * @param bidders how many use or fill a lease from a broker
     * @param wantsStanding a bidder wants each campaign's standing money on top of what it reports, or with no report
     * @param fleetBidders the size of the fleet as the holder last heard it, or zero, for a grantor that has heard none
     * @param wallMillis the latest wall clock of the holder and those that it lends to, or zero
     * @param counted the books' wall time as a broker has counted it on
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
            long wallMillis,
            BooksTime counted,
            RollCall rollCall)
            implements LeaseMessage {
        private static final Tag<RollCall> ROLL_CALL = new Tag<>(1, RollCall.NONE, RollCall::write, RollCall::read);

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
                    0,
                    BooksTime.UNKNOWN,
                    RollCall.NONE);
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
            return withTimes(Math.max(wallMillis, otherWallMillis), counted);
        }

        public Renewal withTimes(long newWallMillis, BooksTime newCounted) {
            return with(newWallMillis, newCounted, rollCall);
        }

        public Renewal with(RollCall newRollCall) {
            return with(wallMillis, counted, newRollCall);
        }

        private Renewal with(long newWallMillis, BooksTime newCounted, RollCall newRollCall) {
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
                    newWallMillis,
                    newCounted,
                    newRollCall);
        }

        public boolean hasKey(long leaseKey) {
            return key == leaseKey && key != NO_KEY;
        }

        @Override
        public MessageType type() {
            return MessageType.RENEWAL;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(lease)
                    .number(sequence)
                    .number(lastReply)
                    .number(listingsSeen)
                    .flag(closing);
            if (format < Format.FLEET_STANDING) {
                out.number(watermarkMillis);
            }
            if (format >= Format.PACKED_MESSAGES) {
                out.list(reports, new ReportRun(format)::write);
            } else {
                out.records(reports, Report::write);
            }
            out.number(key).number(bidders);
            out.flag(wantsStanding);
            out.number(fleetBidders);
            out.number(wallMillis);
            out.number(counted.millis());
            out.number(counted.confirmations());
            out.tagged(ROLL_CALL, rollCall);
        }

        static Renewal read(WireReader in, int shard, int format) {
            return new Renewal(
                    shard,
                    in.amount(),
                    in.amount(),
                    in.amount(),
                    in.amount(),
                    in.flag(),
                    format == Format.FIRST || format >= Format.FLEET_STANDING ? NO_WATERMARK : in.amount(),
                    format >= Format.PACKED_MESSAGES ? in.list(new ReportRun(format)::read) : in.records(Report::read),
                    in.more() ? in.number() : NO_KEY,
                    in.more() ? in.index() : 0,
                    in.more() && in.flag(),
                    in.more() ? in.index() : 0,
                    in.more() ? in.amount() : 0,
                    new BooksTime(in.more() ? in.amount() : 0, in.more() ? in.index() : 0),
                    in.tagged(ROLL_CALL));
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
     * @param listingsAfter the sequence that the page follows, as the grantor read it in the renewal. Zero says nothing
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
            boolean filling,
            long listingsAfter)
            implements LeaseMessage {
        private static final Tag<Long> LISTINGS_AFTER = Tag.ofLong(1);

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
            this(shard, lease, sequence, permit, leaving, stops, grants, listings, moreListings, terms, 0, false, 0);
        }

        /** With these stops too. */
        public Reply stopping(Stops more) {
            return new Reply(
                    shard,
                    lease,
                    sequence,
                    permit,
                    leaving,
                    stops.and(more),
                    grants,
                    listings,
                    moreListings,
                    terms,
                    bidders,
                    filling,
                    listingsAfter);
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
                    filling,
                    listingsAfter);
        }

        /** Says where its page begins, if it has one. */
        public Reply answering(Renewal renewal) {
            return listings.isEmpty()
                    ? this
                    : new Reply(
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
                            bidders,
                            filling,
                            renewal.listingsSeen());
        }

        @Override
        public MessageType type() {
            return MessageType.REPLY;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(lease).number(sequence).record(permit, PermitTerms::write);
            out.flag(leaving).record(stops, Stops::write);
            out.records(grants, Grant::write).records(listings, Listing::write).flag(moreListings);
            out.record(terms, LedgerTerms::write).number(bidders).flag(filling);
            out.tagged(LISTINGS_AFTER, terms.format() >= Format.TAGGED_FIELDS ? listingsAfter : 0);
        }

        static Reply read(WireReader in, int shard) {
            return new Reply(
                    shard,
                    in.amount(),
                    in.amount(),
                    in.record(PermitTerms::read),
                    in.flag(),
                    in.record(Stops::read),
                    in.records(Grant::read),
                    in.records(Listing::read),
                    in.flag(),
                    in.record(LedgerTerms::read),
                    in.more() ? in.index() : 0,
                    in.more() && in.flag(),
                    in.tagged(LISTINGS_AFTER));
        }
    }

    /** Down: the answer to a renewal of a lease that has expired, has closed or never existed. */
    record Ended(int shard, long lease) implements LeaseMessage {
        @Override
        public MessageType type() {
            return MessageType.ENDED;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(lease);
        }

        static Ended read(WireReader in, int shard) {
            return new Ended(shard, in.amount());
        }
    }
}
