package org.tamberlane.escrow.flow;

import org.tamberlane.escrow.Terms;

/**
 * How many notices, reports or claims may be under way at one step of their path: as many as the next step answers in its
 * usual time plus a short wait. So that step always has work, and any excess waits here, where it costs nothing and can be
 * put in order. Only measured times size it, so it fits a ledger of any speed.
 */
public final class SendWindow {
    /** Each step allows a longer wait than the one after it, which so always has work. */
    public enum Step {
        /** The shortest wait, so that reports give way to wins when the log is full. */
        REPORTS_TO_LEDGER(180, 1_000),
        /** With a longer usual time, a broker's permit would hardly outlast its renewal. */
        LEADER_TO_LOG(250, 2_000),
        BROKER_TO_LEADER(450, 1_000),
        BIDDER_TO_BROKER(750, 1_000);

        private final long waitNanos;
        private final long longestUsualNanos;

        Step(long waitMillis, long longestUsualMillis) {
            waitNanos = waitMillis * Terms.NANOS_PER_MILLI;
            longestUsualNanos = longestUsualMillis * Terms.NANOS_PER_MILLI;
        }
    }

    /** Before anything is measured. It grows up to fourfold with each round trip. */
    public static final int FIRST = 250;

    /** A shorter time says more of the clock's steps than of the next step. */
    private static final long SHORTEST_NANOS = 5 * Terms.NANOS_PER_MILLI;

    private static final double MOST_GROWTH = 4;

    private final Step step;
    private double size = FIRST;

    /** How long an answer takes with no queue, apart from what the next step says that it needs itself. */
    private long ownNanos;

    private long furtherNanos;
    private boolean measured;

    /** The most that was under way, and the longest that an answer took, since one was last in time. */
    private int mostWhileSlow;

    private long longestWhileSlowNanos;

    public SendWindow(Step step) {
        this.step = step;
    }

    /** How long an answer takes with no queue, or 0 before the first. */
    public int usualMillis() {
        return (int) (usualNanos() / Terms.NANOS_PER_MILLI);
    }

    private long usualNanos() {
        // An entry may wait for the sync that is under way before it has its own.
        long syncNanos = step == Step.LEADER_TO_LOG ? Math.max(0, ownNanos - step.waitNanos) : 0;
        return Math.min(ownNanos + syncNanos, step.longestUsualNanos) + furtherNanos;
    }

    /** At least 1. A sender may always finish the batch that fills it. */
    public int size() {
        return (int) size;
    }

    /** Enough for one message, so that several share the window. */
    public int batchSize() {
        return Math.ceilDiv(size(), 4);
    }

    /**
     * Follows an answer that says nothing of the next step's own time.
     *
     * @param underWay how many there were once these had been sent
     */
    public void answered(int items, int underWay, long tookNanos) {
        resize(items, underWay, tookNanos, isSlowWithoutQueue(underWay, tookNanos));
    }

    /** Follows one that does. Many senders share that step, so none could tell its slowness from the others' queue. */
    public void answered(int items, int underWay, long tookNanos, long nextStepsUsualNanos) {
        furtherNanos = nextStepsUsualNanos;
        resize(items, underWay, tookNanos, false);
    }

    private void resize(int items, int underWay, long tookNanos, boolean unqueued) {
        ownNanos = Math.clamp(
                tookNanos - furtherNanos, 0, !measured || unqueued || size < 2 ? step.longestUsualNanos : ownNanos);
        measured = true;
        double spare = (double) (usualNanos() + step.waitNanos) / Math.max(SHORTEST_NANOS, tookNanos);
        double fitting = Math.min(underWay * spare, size * MOST_GROWTH);
        if (spare < 1 ? fitting < size : fitting > size) {
            size = Math.max(1, size + (fitting - size) * Math.min(1, items / size));
        }
    }

    public void shrink(int items) {
        size = Math.max(1, size - items);
    }

    /** After an outage every sender has a backlog, and leases are being filled on the same links. */
    public void restart() {
        size = Math.min(size, FIRST);
    }

    /** A delay that sending far less does not cure is no queue of ours: the way has grown longer, or a disk slower. */
    private boolean isSlowWithoutQueue(int underWay, long tookNanos) {
        boolean slow = tookNanos > usualNanos() + step.waitNanos;
        boolean uncured = slow && 3 * underWay <= mostWhileSlow && 3 * tookNanos > 2 * longestWhileSlowNanos;
        boolean goesOn = slow && !uncured;
        mostWhileSlow = goesOn ? Math.max(mostWhileSlow, underWay) : 0;
        longestWhileSlowNanos = goesOn ? Math.max(longestWhileSlowNanos, tookNanos) : 0;
        return uncured;
    }
}
