package org.tamberlane.consensus;

import java.time.Duration;

/**
 * Says when a snapshot is due: after a set amount of log, or sooner if the state is so small that one costs far less than
 * replaying that log would. The applying thread and the snapshot's writer share it.
 */
final class SnapshotSchedule {
    /** An entry costs about as much to replay as this many bytes in it do. So an idle log is trimmed too. */
    private static final int ENTRY_OVERHEAD_BYTES = 4096;

    // An early snapshot needs all of these.
    private static final int LOG_BYTES_PER_STATE_BYTE = 8;
    private static final int MOST_TIMES_SOONER = 64;
    private static final long LEAST_BYTES = 2 << 20;
    private static final long GAP_NANOS = Duration.ofSeconds(10).toNanos();

    /** After this long it goes ahead beside another shard's, so that none can keep a log from being trimmed. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long LONGEST_REST_NANOS = Duration.ofMinutes(1).toNanos();

    private final long everyBytes;
    private boolean isWaiting;
    private long waitingSinceNanos;
    private long logBytes;
    private volatile long stateBytes;
    private volatile long restedNanos;

    SnapshotSchedule(long everyBytes, long nowNanos) {
        this.everyBytes = everyBytes;
        restedNanos = nowNanos - GAP_NANOS;
    }

    void applied(int entryBytes) {
        logBytes += (long) entryBytes + ENTRY_OVERHEAD_BYTES;
    }

    boolean isDue(boolean isWanted, long nowNanos) {
        boolean isWorthIt = logBytes >= Math.max(LEAST_BYTES, everyBytes / MOST_TIMES_SOONER)
                && logBytes >= LOG_BYTES_PER_STATE_BYTE * stateBytes
                && nowNanos - restedNanos >= GAP_NANOS;
        return isWorthIt || ((isWanted || logBytes >= everyBytes) && nowNanos - restedNanos >= 0);
    }

    /**
     * Whether one that is due should let another shard's end first. Shards under even load fall due together, and
     * writing them all at once takes the processors from applying.
     */
    boolean waitsForAnother(boolean anotherIsWritten, long nowNanos) {
        if (!isWaiting) {
            isWaiting = true;
            waitingSinceNanos = nowNanos;
        }
        return anotherIsWritten && nowNanos - waitingSinceNanos < LONGEST_WAIT_NANOS;
    }

    /** A snapshot has all that is applied. */
    void restart() {
        isWaiting = false;
        logBytes = 0;
    }

    /** Of the latest snapshot. */
    void sized(long bytes) {
        stateBytes = bytes;
    }

    /** However large the state, writing it takes at most a quarter of the time, unless a stall made that very long. */
    void written(long startNanos, long endNanos) {
        restedNanos = endNanos + Math.min(3 * (endNanos - startNanos), LONGEST_REST_NANOS);
    }
}
