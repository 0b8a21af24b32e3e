package org.tamberlane.admin.campaigns;

import java.time.Duration;

/**
 * How many batches of a bulk edit may be uncommitted. More hide the round trips between regions, but only while they
 * don't queue: a renewal would wait in the same queue. A batch that is much slower than the fastest has queued.
 */
final class CommitWindow {
    private static final int FEWEST = 4;

    /** Half of what a leader keeps in flight, so that its own entries have room. */
    private static final int MOST = 12;

    private static final long ALLOWED_QUEUEING_NANOS = Duration.ofMillis(150).toNanos();

    private int batches = FEWEST;
    private long fastestNanos = Long.MAX_VALUE;

    synchronized int batches() {
        return batches;
    }

    synchronized void committedIn(long nanos) {
        fastestNanos = Math.min(fastestNanos, nanos);
        boolean queued = nanos - fastestNanos > ALLOWED_QUEUEING_NANOS;
        batches = Math.clamp(queued ? batches - 2 : batches + 1, FEWEST, MOST);
    }
}
