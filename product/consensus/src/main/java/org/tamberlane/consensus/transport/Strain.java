package org.tamberlane.consensus.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How much longer a replica waits for its peers because its own Raft thread keeps running late. Where every node is short
 * of processor time, a new leader would be as slow as the last, and electing it takes more. A leader that alone is slow
 * gets no slack from its followers.
 */
public final class Strain {
    static final Duration INTERVAL = Duration.ofMillis(50);

    private static final long USUAL_NANOS = Duration.ofMillis(75).toNanos();
    private static final long FREEZE_NANOS = Duration.ofMillis(1_500).toNanos();
    private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    /** A message and its answer can be held up at both ends, more than once. */
    private static final int FACTOR = 4;

    /** Ratis starts six threads for each round of each shard, so many shards without a leader can use up the processors. */
    private static final int FEW_SHARDS = 8;

    private static final Duration EACH_FURTHER_SHARD = Duration.ofMillis(75);
    private static final Duration MOST_FOR_ELECTIONS = Duration.ofSeconds(4);

    /** A split vote or two is no sign that rounds are too short. */
    private static final int FEW_TERMS = 2;

    private static final Duration EACH_FURTHER_TERM = Duration.ofMillis(750);

    /** A lost leader must still be replaced before the brokers' permits run out. */
    private static final Duration MOST_FOR_A_LEADER = Duration.ofMillis(1_250);

    private record Delay(long nanos, long endedNanos) {}

    private final Deque<Delay> delays = new ArrayDeque<>();
    private long tickedNanos;
    private volatile long slackNanos;
    private volatile long crowdNanos;

    Strain(long nowNanos) {
        tickedNanos = nowNanos;
    }

    /** Only on the Raft thread, once in each {@link #INTERVAL}. */
    void tick(int leaderlessShards, long nowNanos) {
        long excessNanos = nowNanos - tickedNanos - INTERVAL.toNanos() - USUAL_NANOS;
        tickedNanos = nowNanos;
        delays.removeIf(delay -> nowNanos - delay.endedNanos > MEMORY_NANOS);
        if (excessNanos > 0 && excessNanos < FREEZE_NANOS) {
            delays.add(new Delay(excessNanos, nowNanos));
        }
        // The longest is left out, as one pause says nothing of the next second.
        long longestNanos = 0;
        long secondNanos = 0;
        for (Delay delay : delays) {
            secondNanos = Math.max(secondNanos, Math.min(longestNanos, delay.nanos));
            longestNanos = Math.max(longestNanos, delay.nanos);
        }
        slackNanos = FACTOR * secondNanos;
        crowdNanos = Math.max(0, leaderlessShards - FEW_SHARDS) * EACH_FURTHER_SHARD.toNanos();
    }

    /** For the silence of a leader, or of a follower. */
    Duration slack() {
        return Duration.ofNanos(Math.min(slackNanos, MOST_FOR_A_LEADER.toNanos()));
    }

    /** For a round of an election, the wait before the next, and any other call. */
    Duration electionSlack() {
        return Duration.ofNanos(Math.min(Math.max(slackNanos, crowdNanos), MOST_FOR_ELECTIONS.toNanos()));
    }

    /** The same for one shard. Its votes may be slow for a reason that the Raft thread does not feel, such as the disks. */
    Duration electionSlack(long termsWithoutLeader) {
        long mostTerms = Math.ceilDiv(MOST_FOR_ELECTIONS.toNanos(), EACH_FURTHER_TERM.toNanos());
        long backOffNanos = Math.clamp(termsWithoutLeader - FEW_TERMS, 0, mostTerms) * EACH_FURTHER_TERM.toNanos();
        return Duration.ofNanos(Math.clamp(backOffNanos, electionSlack().toNanos(), MOST_FOR_ELECTIONS.toNanos()));
    }
}
