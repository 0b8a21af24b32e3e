package org.tamberlane.simulator.gate;

import org.tamberlane.consensus.gate.Position;

/** An immutable Raft log, named by its last entry. Entries are equal only if they are the same object. */
final class Log {
    static final Log EMPTY = new Log();

    final Position last;
    private final Log before;

    private Log() {
        this.last = Position.EMPTY;
        this.before = this;
    }

    private Log(Log before, long term) {
        this.last = new Position(term, before.last.index() + 1);
        this.before = before;
    }

    Log append(long term) {
        return new Log(this, term);
    }

    Log upTo(long index) {
        return last.index() <= index ? this : before.upTo(index);
    }

    boolean contains(Log prefix) {
        return upTo(prefix.last.index()) == prefix;
    }
}
