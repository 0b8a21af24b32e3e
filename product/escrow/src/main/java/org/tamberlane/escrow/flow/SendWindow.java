package org.tamberlane.escrow.flow;

import org.tamberlane.escrow.Terms;

/**
 * How many notices or reports may be under way at one step of their path: as many as the next step answers in the time
 * that it allows. So that step always has work, and any excess waits here, where it can be put in order.
 */
public final class SendWindow {
    /** Before anything is measured. It grows up to fourfold with each round trip. */
    public static final int FIRST = 250;

    /** A shorter time says more of the clock's steps than of the next step. */
    private static final long SHORTEST_NANOS = 5 * Terms.NANOS_PER_MILLI;

    private static final double MOST_GROWTH = 4;

    private double size = FIRST;

    /** At least 1. A sender may always finish the batch that fills it. */
    public int size() {
        return (int) size;
    }

    /** Enough for one message, so that several share the window. */
    public int batchSize() {
        return Math.ceilDiv(size(), 4);
    }

    /** @param underWay how many there were once these items had been sent */
    public void answered(int items, int underWay, long tookNanos, long allowedNanos) {
        double spare = (double) allowedNanos / Math.max(SHORTEST_NANOS, tookNanos);
        double fitting = Math.min(underWay * spare, size * MOST_GROWTH);
        if (spare < 1 ? fitting < size : fitting > size) {
            size = Math.max(1, size + (fitting - size) * Math.min(1, items / size));
        }
    }

    /** After an outage every sender has a backlog. */
    public void restart() {
        size = Math.min(size, FIRST);
    }
}
