package org.tamberlane.profiles.store;

import java.io.IOException;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;

/** A region's profiles, as the one thread that feeds them sees them. A user with no profile has one of no bytes. */
public interface Store extends AutoCloseable {
    /** @param sealedUntilNanos a {@code nanoTime}, which may have passed */
    record State(Progress progress, Catalog catalog, Seal seal, long sealedUntilNanos) {}

    /** It has no memory for more. It stays open, and has some of the profiles and none of the state. */
    final class FullException extends IOException {
        /** @param setting the one that limits its memory */
        public FullException(String setting) {
            super("the store is full; raise " + setting + ", or delete an audience");
        }
    }

    /** It is another fleet's, and stays so even if it is emptied. */
    final class ForeignException extends IOException {
        ForeignException(String feeder) {
            super(
                    "the store is fed by another fleet, that of " + feeder
                            + "; name a store of this fleet's own, or flush this one if that fleet is gone and restart this node");
        }
    }

    record Memory(long mostBytes, long usedBytes) {
        public static final Memory UNLIMITED = new Memory(Long.MAX_VALUE, 0);

        /** How many more it takes to fill that part of it. */
        public long bytesBelow(double part) {
            return Math.max(0, (long) (mostBytes * part) - usedBytes);
        }

        double fullness() {
            return (double) usedBytes / mostBytes;
        }
    }

    interface UserVisitor {
        void visit(long[] users) throws IOException;
    }

    /** What all of it has reached. */
    Progress progress() throws IOException;

    Catalog catalog() throws IOException;

    default Memory memory() throws IOException {
        return Memory.UNLIMITED;
    }

    /** What a new profile of one entry takes, or a little more. */
    default int newProfileBytes() {
        return 128;
    }

    byte[][] read(long[] users) throws IOException;

    /** Throws if the store has lost or gained a write since it was opened. It must then be opened again. */
    void write(long[] users, byte[][] profiles, State state) throws IOException;

    /** The same, for profiles that gain no win and no list. Even a full store takes them. */
    default void tidy(long[] users, byte[][] profiles, State state) throws IOException {
        write(users, profiles, state);
    }

    /** Writes profiles that lose the wins of another id's erasure. No later write outlasts these, unless the store is then emptied. */
    void prune(long[] users, byte[][] profiles) throws IOException;

    /** The next thousand or so, going round for ever. Throws if the store has lost profiles, or has keys that could hide that. */
    long[] someUsers() throws IOException, InterruptedException;

    /** Goes at least once through all who have a profile, some at a time. The visitor may write their profiles. */
    void visitUsers(UserVisitor visitor) throws IOException;

    @Override
    default void close() {}
}
