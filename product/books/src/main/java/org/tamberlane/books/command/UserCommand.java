package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A change to the audiences or the erased users, which the first shard keeps. One that its {@link Conditions} refuse has the
 * result {@link Result.Fenced}, or a stale {@link Result.Edited}.
 */
public sealed interface UserCommand extends Command {
    /** Uploads a page, which counts for nothing until {@link SetAudience} names its list. */
    record AddMembers(Members members) implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.ADD_MEMBERS;
        }

        @Override
        public void write(WireWriter out) {
            Members.write(out, members);
        }
    }

    /**
     * Makes a list an audience's, if all its pages have come.
     *
     * @param ttlMillis zero if it never expires
     * @param fingerprint of the key under which its ids were hashed
     * @param senderMillis its sender's wall clock, or zero. If that agrees with the books, they are not behind after an outage
     */
    record SetAudience(
            String id, long list, int pages, long ttlMillis, long fingerprint, Conditions conditions, long senderMillis)
            implements UserCommand {
        private static final Tag<Long> SENDER_MILLIS = Tag.ofLong(1);

        public SetAudience(String id, long list, int pages, long ttlMillis, long fingerprint) {
            this(id, list, pages, ttlMillis, fingerprint, Conditions.NONE, 0);
        }

        @Override
        public CommandType type() {
            return CommandType.SET_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            out.text(id).number(list).number(pages).number(ttlMillis).number(fingerprint);
            conditions.write(out);
            out.tagged(SENDER_MILLIS, senderMillis);
        }

        static SetAudience read(WireReader in) {
            return new SetAudience(
                    in.text(),
                    in.number(),
                    in.index(),
                    in.amount(),
                    in.number(),
                    Conditions.read(in),
                    in.tagged(SENDER_MILLIS));
        }
    }

    /**
     * Makes a live audience, or changes how long its members stay. It is stale if the id is an uploaded list's or another advertiser's.
     *
     * @param list random, for an audience that has none yet under this user key
     */
    record SetLiveAudience(
            String id, long list, String advertiser, long ttlMillis, long fingerprint, Conditions conditions)
            implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.SET_LIVE_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            conditions.write(
                    out.text(id).number(list).text(advertiser).number(ttlMillis).number(fingerprint));
        }

        static SetLiveAudience read(WireReader in) {
            return new SetLiveAudience(
                    in.text(), in.number(), in.text(), in.amount(), in.number(), Conditions.read(in));
        }
    }

    /**
     * Adds a page of users to a live audience's list, or renews them. It is stale if that list is gone, or the books await the time.
     *
     * @param nonce random if it has no key, so that the books can tell the copies that its node sends. Otherwise {@link #NO_KEY}
     * @param mindsErasures its version is all that says when its sender last read, so a user's later erasure makes it stale
     */
    record AddToAudience(String id, Members members, Conditions conditions, long nonce, boolean mindsErasures)
            implements UserCommand {
        private static final Tag<Long> NONCE = Tag.ofLong(1);
        private static final Tag<Boolean> MINDS_ERASURES = Tag.ofFlag(2);

        public AddToAudience(String id, Members members, Conditions conditions) {
            this(id, members, conditions, NO_KEY, false);
        }

        @Override
        public CommandType type() {
            return CommandType.ADD_TO_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            Members.write(out.text(id), members);
            conditions.write(out);
            out.tagged(NONCE, nonce).tagged(MINDS_ERASURES, mindsErasures);
        }

        static AddToAudience read(WireReader in) {
            return new AddToAudience(
                    in.text(), Members.read(in), Conditions.read(in), in.tagged(NONCE), in.tagged(MINDS_ERASURES));
        }
    }

    /** Removes an audience, if it still has this list. */
    record RemoveAudience(String id, long list, Conditions conditions) implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.REMOVE_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            conditions.write(out.text(id).number(list));
        }
    }

    /**
     * @param hidden the id's other spellings, which stay in their lists but no longer count for a device
     * @param bidsUntilMillis the wins of later bids count. Zero if a profiles node hands the erasures in after a restore
     */
    record Erase(List<Erasure> erasures, Conditions conditions, List<Long> hidden, long bidsUntilMillis)
            implements UserCommand {
        private static final Tag<Long> BIDS_UNTIL = Tag.ofLong(1);

        /** As a profiles node hands them in. */
        public Erase(List<Erasure> erasures, Conditions conditions) {
            this(erasures, conditions, List.of(), 0);
        }

        @Override
        public CommandType type() {
            return CommandType.ERASE;
        }

        @Override
        public void write(WireWriter out) {
            conditions.write(out.list(erasures, Erasure::write));
            out.list(hidden, WireWriter::number);
            out.tagged(BIDS_UNTIL, bidsUntilMillis);
        }

        static Erase read(WireReader in) {
            return new Erase(
                    in.list(Erasure::read),
                    Conditions.read(in),
                    in.more() ? in.list(WireReader::number) : List.of(),
                    in.tagged(BIDS_UNTIL));
        }
    }

    /**
     * A region's profiles node has handed in the erasures that it knew, and has so many of the books' on its disk.
     *
     * @param region or {@link #NO_REGION}
     * @param regions all that have a profiles node
     */
    record ErasuresCopied(String region, long count, List<String> regions) implements UserCommand {
        /** For a node whose folder may lack the erasures that its region had before a restore. */
        public static final String NO_REGION = "";

        @Override
        public CommandType type() {
            return CommandType.ERASURES_COPIED;
        }

        @Override
        public void write(WireWriter out) {
            out.text(region).number(count).list(regions, WireWriter::text);
        }

        static ErasuresCopied read(WireReader in) {
            return new ErasuresCopied(in.text(), in.amount(), in.list(WireReader::text));
        }
    }
}
