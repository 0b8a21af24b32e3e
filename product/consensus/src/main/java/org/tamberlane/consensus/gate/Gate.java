package org.tamberlane.consensus.gate;

import java.io.IOException;
import java.util.Optional;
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
 *
 * <p>The <i>fence</i> is a term in which the replica acts as if it had voted: it follows no earlier leader, and votes
 * only in later terms. Like a vote, it is saved before it counts, and told to peers that poll.
 */
public final class Gate {
    public enum Stage {
        POLLING,
        CATCHING_UP,
        OPEN
    }

    /** What a gate keeps beside the log. Each change is durable when its call returns. */
    public interface Disk {
        boolean isWitness() throws IOException;

        void markWitness() throws IOException;

        long fenceTerm() throws IOException;

        void saveFenceTerm(long term) throws IOException;
    }

    private final Disk disk;
    private volatile @Nullable Floor floor;
    private long fenceTerm;
    private volatile boolean witness;
    private volatile boolean open;

    public Gate(Disk disk) throws IOException {
        this.disk = disk;
        this.fenceTerm = disk.fenceTerm();
        this.witness = disk.isWitness();
    }

    /** Each poll's floor is a true bound, so the lowest counts. {@link Floor#NONE} is an operator's word. */
    public synchronized void learn(Floor found) throws IOException {
        if (floor == null || !found.last().reaches(floor.last())) {
            fence(found.term());
            floor = found;
        }
    }

    public synchronized void fence(long term) throws IOException {
        if (term > fenceTerm) {
            disk.saveFenceTerm(term);
            fenceTerm = term;
        }
    }

    public synchronized long fenceTerm() {
        return fenceTerm;
    }

    /** Opens the gate, for good, if the replica's own log now reaches the floor. Once whole, it is a witness too. */
    public synchronized void advance(Position own, boolean stateIsWhole) throws IOException {
        open |= floor != null && own.reaches(floor.last());
        if (!witness && open && stateIsWhole) {
            disk.markWitness();
            witness = true;
        }
    }

    /** The disk has lost its witness mark, before the replica talked to any peer. */
    public synchronized void disown() {
        witness = false;
    }

    /** Whether the log is this member's own, and not the emptiness of a replaced disk. It never waits for the disk. */
    public boolean isWitness() {
        return witness;
    }

    /** The answer to a peer's poll, given Raft's own view. Only a witness has one. */
    public synchronized Optional<Testimony> testify(long raftTerm, Position last, boolean leads) {
        long term = Math.max(raftTerm, fenceTerm);
        return witness ? Optional.of(new Testimony(term, last, leads && term == raftTerm)) : Optional.empty();
    }

    public synchronized boolean mayFollow(long leaderTerm) {
        return floor != null && leaderTerm >= fenceTerm;
    }

    /** A candidate votes for itself, so this also says whether the replica may stand. */
    public synchronized boolean mayVote(long electionTerm, Position candidate) {
        return floor != null && electionTerm > fenceTerm && (open || candidate.reaches(floor.last()));
    }

    /** Unlike {@link #stage}, it never waits for the disk. */
    public boolean isPolling() {
        return floor == null;
    }

    /** Nor does this. */
    public boolean isOpen() {
        return open;
    }

    public synchronized Stage stage() {
        if (floor == null) {
            return Stage.POLLING;
        }
        return open ? Stage.OPEN : Stage.CATCHING_UP;
    }
}
