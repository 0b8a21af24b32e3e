package org.tamberlane.escrow.lease;

import org.tamberlane.escrow.Terms;

/** About how much money an account used in the last second: a sum that fades by a ninth every 125 ms. */
public final class RecentUse {
    private static final long STEP_NANOS = 125 * Terms.NANOS_PER_MILLI;
    private static final int FORGOTTEN_STEPS = 256;

    private long sumNanos;
    private long fadedStep;

    /** What was recently used, rounded down to whole bids. */
    public long wholeBidsNanos(long bidNanos, long nowNanos) {
        long recent = nanosPerSecond(nowNanos);
        return recent - recent % Math.max(1, bidNanos);
    }

    public void add(long usedNanos, long nowNanos) {
        sumNanos = nanosPerSecond(nowNanos) + usedNanos;
    }

    public long nanosPerSecond(long nowNanos) {
        long step = Math.floorDiv(nowNanos, STEP_NANOS);
        if (step - fadedStep >= FORGOTTEN_STEPS) {
            sumNanos = 0;
        }
        for (; fadedStep < step && sumNanos > 0; fadedStep++) {
            sumNanos -= Math.ceilDiv(sumNanos, 9);
        }
        fadedStep = step;
        return sumNanos;
    }
}
