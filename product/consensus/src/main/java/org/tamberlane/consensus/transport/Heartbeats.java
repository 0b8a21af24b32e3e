package org.tamberlane.consensus.transport;

import java.time.Duration;

/** Says when a leader owes one follower a heartbeat, and when it must send it nothing else. */
final class Heartbeats {
    /** Short enough for a follower to take a longer silence for a lost leader. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofMillis(120).toNanos();

    /** Entries that have brought no answer for this long may be held up, so they no longer stand in for heartbeats. */
    private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();

    /** Several round trips to the furthest replica. */
    private static final long UNHEARD_NANOS = Duration.ofMillis(450).toNanos();

    private static final long UNHEARD_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** Reads that come closer together share a heartbeat. */
    private static final long SHORTEST_GAP_NANOS = Duration.ofMillis(10).toNanos();

    private final Strain strain;
    private boolean awaitsAnswer;
    private long awaitedNanos;
    private long spokeNanos;
    private long beatNanos;

    Heartbeats(Strain strain, long nowNanos) {
        this.strain = strain;
        spokeNanos = nowNanos - UNHEARD_GAP_NANOS;
        beatNanos = spokeNanos;
    }

    void onSent(boolean isHeartbeat, long nowNanos) {
        spokeNanos = nowNanos;
        beatNanos = isHeartbeat ? nowNanos : beatNanos;
        if (!awaitsAnswer) {
            awaitsAnswer = true;
            awaitedNanos = nowNanos;
        }
    }

    void onHeard() {
        awaitsAnswer = false;
    }

    /** Such a follower gets one heartbeat a second. More from a leader that has gone deaf would keep it in office. */
    boolean isUnheard(long nowNanos) {
        return awaitsAnswer
                && nowNanos - awaitedNanos >= UNHEARD_NANOS + strain.slack().toNanos();
    }

    /**
     * How long until the next heartbeat, which is due if that is not positive.
     *
     * @param isWanted a read is waiting for one
     * @param unansweredNanos the age of the oldest entries on their way
     */
    long waitNanos(boolean isWanted, long unansweredNanos, long nowNanos) {
        if (isUnheard(nowNanos)) {
            return spokeNanos + UNHEARD_GAP_NANOS + strain.slack().toNanos() - nowNanos;
        }
        if (isWanted) {
            return beatNanos + SHORTEST_GAP_NANOS - nowNanos;
        }
        return (unansweredNanos < SLOW_NANOS ? spokeNanos : beatNanos) + LONGEST_SILENCE_NANOS - nowNanos;
    }
}
