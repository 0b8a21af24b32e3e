package org.tamberlane.ledger.shard;

import java.time.Duration;

/** How long one read waits for its replica. One that goes on applying entries is slow, and not cut off, so it gets longer. */
final class ReadPatience {
    private static final long STILL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MOST_NANOS = Duration.ofSeconds(30).toNanos();

    /** Entries that were on their way when the read began say nothing. */
    private static final long EARLIER_NANOS = Duration.ofSeconds(3).toNanos();

    private final long startNanos;
    private long appliedIndex;
    private long movedNanos;

    ReadPatience(long appliedIndex, long nowNanos) {
        this.appliedIndex = appliedIndex;
        startNanos = nowNanos;
        movedNanos = nowNanos;
    }

    /** Call it often. */
    void note(long newAppliedIndex, long nowNanos) {
        if (newAppliedIndex > appliedIndex && nowNanos - startNanos > EARLIER_NANOS) {
            movedNanos = nowNanos;
        }
        appliedIndex = newAppliedIndex;
    }

    boolean hasRunOut(long nowNanos) {
        return nowNanos - movedNanos > STILL_NANOS || nowNanos - startNanos > MOST_NANOS;
    }
}
