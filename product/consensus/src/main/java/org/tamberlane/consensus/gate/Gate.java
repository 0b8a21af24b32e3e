package org.tamberlane.consensus.gate;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from contradicting what it promised before it started. It can't tell a restart from a disk that was
 * wiped or rolled back, so every start passes through here, for each shard.
 *
 * <ol>
 *   <li>{@code POLLING}: no votes, no appends, no candidacy, until a {@link Poll} finds the floor.
 *   <li>{@code CATCHING_UP}: takes appends, and votes only for a candidate whose log reaches the floor.
 *   <li>{@code OPEN}: its own log reaches the floor, so it may stand for election and answer clients.
 * </ol>
 */
public final class Gate {
    public enum Stage {
        POLLING,
        CATCHING_UP,
        OPEN
    }

    private @Nullable Floor floor;
    private long lowestLeaderTerm;
    private boolean open;

    /** Sets the floor. A later call replaces it only with {@link Floor#NONE}, which is an operator's word. */
    public synchronized void learn(Floor found) {
        if (floor == null || found.equals(Floor.NONE)) {
            floor = found;
            fence(found.term());
        }
    }

    /** Refuses, from now on, leaders of terms below {@code term}. */
    public synchronized void fence(long term) {
        lowestLeaderTerm = Math.max(lowestLeaderTerm, term);
    }

    public synchronized long lowestLeaderTerm() {
        return lowestLeaderTerm;
    }

    /** Opens the gate, for good, if the replica's own log now reaches the floor. */
    public synchronized void advance(Position own) {
        open |= floor != null && own.reaches(floor.last());
    }

    public synchronized boolean mayVote(long electionTerm, Position candidate) {
        return floor != null && electionTerm > floor.term() && (open || candidate.reaches(floor.last()));
    }

    public synchronized Stage stage() {
        if (floor == null) {
            return Stage.POLLING;
        }
        return open ? Stage.OPEN : Stage.CATCHING_UP;
    }
}
