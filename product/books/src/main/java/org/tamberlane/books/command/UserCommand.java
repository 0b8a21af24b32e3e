package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.wire.Format;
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
     */
    record SetAudience(String id, long list, int pages, long ttlMillis, long fingerprint, Conditions conditions)
            implements UserCommand {
        public SetAudience(String id, long list, int pages, long ttlMillis, long fingerprint) {
            this(id, list, pages, ttlMillis, fingerprint, Conditions.NONE);
        }

        @Override
        public CommandType type() {
            return CommandType.SET_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            out.text(id).number(list).number(pages).number(ttlMillis).number(fingerprint);
            conditions.write(out);
        }

        static SetAudience read(WireReader in) {
            return new SetAudience(in.text(), in.number(), in.index(), in.amount(), in.number(), Conditions.read(in));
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

    /** @param hidden the id's other spellings, which stay in their lists but no longer count for a device */
    record Erase(List<Erasure> erasures, Conditions conditions, List<Long> hidden) implements UserCommand {
        public Erase(List<Erasure> erasures, Conditions conditions) {
            this(erasures, conditions, List.of());
        }

        @Override
        public CommandType type() {
            return CommandType.ERASE;
        }

        @Override
        public void write(WireWriter out) {
            conditions.write(out.list(erasures, Erasure::write));
            if (out.has(Format.FENCED_USERS)) {
                out.list(hidden, WireWriter::number);
            }
        }

        static Erase read(WireReader in) {
            return new Erase(
                    in.list(Erasure::read), Conditions.read(in), in.more() ? in.list(WireReader::number) : List.of());
        }
    }

    /**
     * A region's profiles node has handed in the erasures that it knew, and has so many of the books' on its disk.
     *
     * @param regions all that have a profiles node
     */
    record ErasuresCopied(String region, long count, List<String> regions) implements UserCommand {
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
