package org.tamberlane.admin.campaigns;

import java.time.Duration;

/**
 * How many bytes of a bulk edit may be uncommitted. On slow links even the fewest batches of a {@link CommitWindow} would
 * keep renewals waiting for too long, so this starts small and grows only while the queue that it makes is short.
 */
final class ByteWindow {
    private static final long LEAST = 128 << 10;
    private static final long ALLOWED_QUEUEING_NANOS = Duration.ofMillis(500).toNanos();

    private long bytes = LEAST;

    /** What a commit takes without a queue of this edit's making. */
    private long baseNanos = Long.MAX_VALUE;

    synchronized long bytes() {
        return bytes;
    }

    /** @param flightBytes the batch's own, and all that were uncommitted when it left */
    synchronized void committedIn(long nanos, long flightBytes) {
        // If so few bytes are late, the ledger has slowed for another reason, which must not starve the edit.
        boolean hasSlowed = flightBytes <= LEAST && nanos - baseNanos > ALLOWED_QUEUEING_NANOS;
        baseNanos = hasSlowed ? nanos : Math.min(baseNanos, nanos);
        double room = (double) ALLOWED_QUEUEING_NANOS / Math.max(1, nanos - baseNanos);
        long fitting = (long) (flightBytes * Math.min(2, room));
        bytes = room >= 1 ? Math.max(bytes, fitting) : Math.clamp(fitting, LEAST, bytes);
    }
}
