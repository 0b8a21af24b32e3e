package org.tamberlane.admin.http;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the edits that found no room, and spaces their refusals. Callers who come straight back would take all the node's time. */
final class Refusals {
    private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);

    /** At this pace they take about a quarter of a processor. */
    private static final Duration GAP = Duration.ofNanos(1_600_000);

    /** They may have that much of every so many. */
    private static final int PROCESSORS = 4;

    private static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long LOG_GAP_NANOS = Duration.ofSeconds(10).toNanos();

    private final String edits;
    private final long gapNanos;
    private long count;
    private long nextNanos;
    private long nextLogNanos;

    Refusals(String edits, int processors, long nowNanos) {
        this.edits = edits;
        gapNanos = GAP.toNanos() / Math.max(1, processors / PROCESSORS);
        nextNanos = nowNanos;
        nextLogNanos = nowNanos;
    }

    /** Says how long this one must wait. */
    synchronized Duration add(long nowNanos) {
        count++;
        if (nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_GAP_NANOS;
            LOG.warn("This node gets more {} than it can commit, and has refused {} since it started", edits, count);
        }
        long holdNanos = Math.clamp(nextNanos - nowNanos, 0, LONGEST_HOLD_NANOS);
        nextNanos = nowNanos + holdNanos + gapNanos;
        return Duration.ofNanos(holdNanos);
    }
}
