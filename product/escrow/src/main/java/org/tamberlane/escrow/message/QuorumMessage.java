package org.tamberlane.escrow.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What gives permits and carries edits with no leader in reach. */
public sealed interface QuorumMessage extends Message {
    /** Broker to every replica, repeated: asks whether its bidders may go on. */
    record PermitQuery(
            int shard,
            long id,
            FeedPosition applied,
            @Nullable LoggedMembers newest) implements QuorumMessage {
        public PermitQuery(int shard, long id, FeedPosition applied) {
            this(shard, id, applied, null);
        }

        @Override
        public MessageType type() {
            return MessageType.PERMIT_QUERY;
        }

        @Override
        public void write(WireWriter out, int format) {
            // Without the flag, a replica of format 6 would vote a shorter permit in place of its stops.
            out.number(id).record(applied, FeedPosition::write).flag(true);
            out.optional(newest, LoggedMembers::write);
        }

        static PermitQuery read(WireReader in, int shard) {
            long id = in.number();
            FeedPosition applied = in.record(FeedPosition::read);
            var _ = in.flag();
            return new PermitQuery(shard, id, applied, in.more() ? in.optional(LoggedMembers::read) : null);
        }
    }

    /**
     * A replica's answer.
     *
     * @param permitNanos how long they may bid, counted from when the query was sent
     * @param coveredNanos for how far back the replica knows every embargo; the broker must have older edits from the log
     * @param embargoed the campaigns that they must not bid for
     * @param memberLists the shard's members: one list, or more just after a change
     * @param embargoedFrom nor for any campaign of this number or higher; {@link Embargo#EVERY_CAMPAIGN} embargoes none
     * @param route what becomes of messages for the leader of {@code term} that are sent to this replica
     * @param stops the regions and exchanges that they must not bid for
     * @param logged dates its lists of members. Null if it has not caught up, or runs an earlier release.
     */
    record PermitVote(
            int shard,
            long query,
            long permitNanos,
            long coveredNanos,
            List<Integer> embargoed,
            List<List<String>> memberLists,
            long term,
            Route route,
            int embargoedFrom,
            Stops stops,
            @Nullable LoggedMembers logged)
            implements QuorumMessage {
        private static final Route[] ROUTES = Route.values();

        /** The order is part of the format. */
        public enum Route {
            NONE,
            FORWARDS,
            LEADS
        }

        @Override
        public MessageType type() {
            return MessageType.PERMIT_VOTE;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(query).number(permitNanos).number(coveredNanos);
            writeMemberLists(out.list(embargoed, (item, campaign) -> item.number(campaign)), memberLists);
            out.number(term).choice(route).number(embargoedFrom).record(stops, Stops::write);
            out.optional(logged, LoggedMembers::write);
        }

        static PermitVote read(WireReader in, int shard) {
            return new PermitVote(
                    shard,
                    in.number(),
                    in.amount(),
                    in.number(),
                    in.list(WireReader::index),
                    readMemberLists(in),
                    in.amount(),
                    in.choice(ROUTES),
                    in.index(),
                    in.record(Stops::read),
                    readLogged(in));
        }
    }

    /**
     * From the replica that took an edit to every other, repeated: no permit may outlast the edit by more than its length.
     *
     * @param sentNanos the sender's clock, which the answer repeats
     * @param urgent bidding for the campaign is to stop at once
     * @param settledAt how far a broker must have come to have the edit; null until that is committed
     * @param andNewer it embargoes every campaign of a higher number too
     * @param only the regions and exchanges that it is about
     */
    record Embargo(
            int shard,
            long id,
            long sentNanos,
            int campaign,
            boolean urgent,
            @Nullable FeedPosition settledAt,
            boolean andNewer,
            Stops only)
            implements QuorumMessage {
        /** For a bulk edit or the stop switch. */
        public static final int EVERY_CAMPAIGN = Integer.MAX_VALUE;

        /** For an embargo that only shows that a majority is in reach. */
        public static final int NO_CAMPAIGN = EVERY_CAMPAIGN - 1;

        @Override
        public MessageType type() {
            return MessageType.EMBARGO;
        }

        @Override
        public void write(WireWriter out, int format) {
            out.number(id).number(sentNanos).number(campaign).flag(urgent);
            out.optional(settledAt, FeedPosition::write).flag(andNewer).record(only, Stops::write);
        }

        static Embargo read(WireReader in, int shard) {
            return new Embargo(
                    shard,
                    in.number(),
                    in.number(),
                    in.index(),
                    in.flag(),
                    in.optional(FeedPosition::read),
                    in.flag(),
                    in.record(Stops::read));
        }
    }

    /**
     * The answer to an embargo.
     *
     * @param sinceNanos when the replica first heard of it, by its own clock. It changes if the replica forgot the embargo.
     * @param gated the replica takes no entries yet, so it can't help to commit the edit
     * @param ageNanos for how long the replica has had it, which shows that it came in time even if its first note did not
     * @param logged as in a {@link PermitVote}
     */
    record EmbargoNoted(
            int shard,
            long id,
            long sentNanos,
            boolean settled,
            List<List<String>> memberLists,
            long sinceNanos,
            boolean gated,
            long ageNanos,
            @Nullable LoggedMembers logged)
            implements QuorumMessage {
        @Override
        public MessageType type() {
            return MessageType.EMBARGO_NOTED;
        }

        @Override
        public void write(WireWriter out, int format) {
            writeMemberLists(out.number(id).number(sentNanos).flag(settled), memberLists);
            out.number(sinceNanos).flag(gated).number(ageNanos).optional(logged, LoggedMembers::write);
        }

        static EmbargoNoted read(WireReader in, int shard) {
            return new EmbargoNoted(
                    shard,
                    in.number(),
                    in.number(),
                    in.flag(),
                    readMemberLists(in),
                    in.number(),
                    in.flag(),
                    in.more() ? in.amount() : 0,
                    readLogged(in));
        }
    }

    /** Follower to leader: a broker's message. */
    record Forward(int shard, String broker, Message message) implements QuorumMessage {
        @Override
        public MessageType type() {
            return MessageType.FORWARD;
        }

        @Override
        public void write(WireWriter out, int format) {
            // Every leader reads packed notices. Repacking them would keep both nodes' votes waiting.
            boolean isPacked = message instanceof NoticeMessage.Notices;
            Wire.write(out.text(broker), message, isPacked ? Format.OLDEST_LIVE : Format.RECORDS);
        }

        static Forward read(WireReader in, int shard) {
            return new Forward(shard, in.text(), Wire.readPassedOn(in));
        }
    }

    /** Leader to follower: the answer to pass back. */
    record Return(int shard, String broker, Message message) implements QuorumMessage {
        @Override
        public MessageType type() {
            return MessageType.RETURN;
        }

        @Override
        public void write(WireWriter out, int format) {
            Wire.write(out.text(broker), message);
        }

        static Return read(WireReader in, int shard) {
            return new Return(shard, in.text(), Wire.readPassedOn(in));
        }
    }

    private static void writeMemberLists(WireWriter out, List<List<String>> lists) {
        out.list(lists, (item, members) -> item.list(members, WireWriter::text));
    }

    private static @Nullable LoggedMembers readLogged(WireReader in) {
        return in.more() ? in.optional(LoggedMembers::read) : null;
    }

    private static List<List<String>> readMemberLists(WireReader in) {
        return in.list(item -> item.list(WireReader::text));
    }
}
