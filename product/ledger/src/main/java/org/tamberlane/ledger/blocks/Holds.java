package org.tamberlane.ledger.blocks;

import java.util.HashSet;
import java.util.Set;

/** The places of a log's readers, past which it does not expire. Safe for any thread, and it never waits for a disk. */
public final class Holds {
    private final Set<Hold> open = new HashSet<>();
    private long releasedOffset;

    /** One reader's place. */
    public final class Hold implements AutoCloseable {
        private volatile long offset;

        private Hold(long offset) {
            this.offset = offset;
        }

        long offset() {
            return offset;
        }

        void moveOn(long to) {
            offset = to;
        }

        @Override
        public void close() {
            synchronized (Holds.this) {
                open.remove(this);
            }
        }
    }

    /** Holds all that has not yet been released. */
    synchronized Hold take() {
        var hold = new Hold(releasedOffset);
        open.add(hold);
        return hold;
    }

    /** Gives up what precedes a block, as far as no reader holds it, and returns how far that is. */
    synchronized long releaseBefore(long offset) {
        releasedOffset =
                Math.max(releasedOffset, open.stream().mapToLong(Hold::offset).reduce(offset, Math::min));
        return releasedOffset;
    }
}
