package org.tamberlane.ledger.shard;

import java.time.Duration;

/**
 * How many bytes of large edits a leader may have uncommitted, from all imports and nodes together. Renewals and cuts wait
 * behind them in the log, so it starts small and grows only while the queue that it makes is short. Any thread may use it.
 */
final class BulkWindow {
    static final int LEAST_BYTES = 64 << 10;

    /** After this long without a commit, the links may have become anything. */
    static final long IDLE_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MOST_BYTES = 6 << 20;
    private static final long ALLOWED_QUEUEING_NANOS = Duration.ofMillis(250).toNanos();

    /** Shards that share a link could each take the others' queue for the ledger's own pace. None grows past this. */
    private static final long SLOWEST_BASE_NANOS = Duration.ofMillis(1_400).toNanos();

    /** @param flightBytes its own, and all that were uncommitted when it was appended */
    record Sent(int bytes, long flightBytes, long sentNanos) {}

    private int bytes = LEAST_BYTES;
    private long uncommittedBytes;
    private long endedNanos;

    /** What a commit takes without a queue of this window's making. */
    private long baseNanos = SLOWEST_BASE_NANOS;

    synchronized int bytes(long nowNanos) {
        if (uncommittedBytes == 0 && nowNanos - endedNanos >= IDLE_NANOS) {
            bytes = LEAST_BYTES;
            baseNanos = SLOWEST_BASE_NANOS;
        }
        return bytes;
    }

    synchronized boolean hasRoomFor(int more, long nowNanos) {
        return uncommittedBytes + more <= bytes(nowNanos) || uncommittedBytes == 0;
    }

    synchronized Sent send(int more, long nowNanos) {
        uncommittedBytes += more;
        return new Sent(more, uncommittedBytes, nowNanos);
    }

    synchronized void ended(Sent sent, boolean committed, long nowNanos) {
        uncommittedBytes -= sent.bytes;
        endedNanos = nowNanos;
        if (!committed) {
            bytes = LEAST_BYTES;
            return;
        }
        long nanos = nowNanos - sent.sentNanos;
        // If so few bytes are late, the ledger has slowed for another reason, which must not starve the edits.
        boolean hasSlowed = sent.flightBytes <= LEAST_BYTES && nanos - baseNanos > ALLOWED_QUEUEING_NANOS;
        baseNanos = Math.min(nanos, hasSlowed ? SLOWEST_BASE_NANOS : baseNanos);
        double room = (double) ALLOWED_QUEUEING_NANOS / Math.max(1, nanos - baseNanos);
        long fitting = (long) (sent.flightBytes * Math.min(2, room));
        bytes = room >= 1 ? Math.clamp(fitting, bytes, MOST_BYTES) : Math.clamp(fitting, LEAST_BYTES, bytes);
    }
}
