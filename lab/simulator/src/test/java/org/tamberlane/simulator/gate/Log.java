package org.tamberlane.simulator.gate;

import org.tamberlane.consensus.gate.Position;

/** An immutable Raft log, named by its last entry. Entries are equal only if they are the same object. */
final class Log {
    final Position last;
    final Voters voters;

    /** Of the entry that put the voters in force. */
    final long votersIndex;

    private final Log before;

    /** An empty log, which goes by the founders. A run has only one. */
    Log(Voters founders) {
        this.last = Position.EMPTY;
        this.voters = founders;
        this.votersIndex = Position.EMPTY.index();
        this.before = this;
    }

    private Log(Log before, long term, Voters voters, long votersIndex) {
        this.last = new Position(term, before.last.index() + 1);
        this.voters = voters;
        this.votersIndex = votersIndex;
        this.before = before;
    }

    Log append(long term) {
        return new Log(this, term, voters, votersIndex);
    }

    Log append(long term, Voters next) {
        return new Log(this, term, next, last.index() + 1);
    }

    Log upTo(long index) {
        return last.index() <= index ? this : before.upTo(index);
    }

    boolean contains(Log prefix) {
        return upTo(prefix.last.index()) == prefix;
    }
}
