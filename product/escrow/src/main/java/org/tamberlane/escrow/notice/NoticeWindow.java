package org.tamberlane.escrow.notice;

import org.tamberlane.escrow.Terms;

/**
 * How many notices may be under way at one step of their path: as many as the next step answers in its usual time plus a
 * short wait. So that step always has work, and any excess waits here, where it costs nothing and can be put in order.
 */
public final class NoticeWindow {
    /** No healthy step takes longer. */
    private static final long LONGEST_USUAL_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    private static final double MOST_GROWTH = 4;
    private static final double RESTART_DIVISOR = 4;

    /**
     * Sizes are in notices.
     *
     * @param queueMillis how long they may wait at the next step
     */
    public record Limits(int least, int first, int most, long queueMillis) {}

    private final Limits limits;
    private double size;

    /** How long an answer takes with no queue. */
    private long usualNanos = LONGEST_USUAL_NANOS;

    public NoticeWindow(Limits limits) {
        this.limits = limits;
        size = limits.first;
    }

    public int size() {
        return (int) size;
    }

    /** @param underWay how many there were once these had been sent */
    public void answered(int notices, int underWay, long tookNanos) {
        // A delay that the least window does not cure is no queue of ours: the way has grown longer, or a disk slower.
        usualNanos = Math.min(size <= limits.least ? LONGEST_USUAL_NANOS : usualNanos, tookNanos);
        double spare = (usualNanos + limits.queueMillis * (double) Terms.NANOS_PER_MILLI) / Math.max(1, tookNanos);
        double fitting = underWay * Math.min(spare, MOST_GROWTH);
        if (spare < 1 ? fitting < size : fitting > size) {
            size = Math.clamp(size + (fitting - size) * Math.min(1, notices / size), limits.least, limits.most);
        }
    }

    /** After an outage every sender has a backlog, and leases are being filled on the same links. */
    void restart() {
        size = Math.min(size, limits.first / RESTART_DIVISOR);
    }
}
