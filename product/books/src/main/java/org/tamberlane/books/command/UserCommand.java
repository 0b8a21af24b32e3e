package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A change to the audiences or the erased users, which the first shard keeps. */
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
    record SetAudience(String id, long list, int pages, long ttlMillis, long fingerprint) implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.SET_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            out.text(id).number(list).number(pages).number(ttlMillis).number(fingerprint);
        }

        static SetAudience read(WireReader in) {
            return new SetAudience(in.text(), in.number(), in.index(), in.amount(), in.number());
        }
    }

    /** Removes an audience, if it still has this list. */
    record RemoveAudience(String id, long list) implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.REMOVE_AUDIENCE;
        }

        @Override
        public void write(WireWriter out) {
            out.text(id).number(list);
        }
    }

    record Erase(List<Erasure> erasures) implements UserCommand {
        @Override
        public CommandType type() {
            return CommandType.ERASE;
        }

        @Override
        public void write(WireWriter out) {
            out.list(erasures, Erasure::write);
        }
    }
}
