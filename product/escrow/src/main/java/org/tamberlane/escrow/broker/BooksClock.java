package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.Terms;

/**
 * The books' wall time, counted on by a broker's monotonic clock. If the ledger's machines all boot, this has measured
 * the outage, which their wall clocks can only claim.
 */
final class BooksClock {
    /** The books' time moves every second. The first reply after a longer silence may still show the time before it. */
    private static final long SILENCE_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    /** The first reports after an outage can move a stale time by about a second. */
    private static final long LEAST_RUN_MILLIS = 1_500;

    private long runFromMillis;
    private long toldMillis;
    private long toldNanos;
    private long sureMillis;
    private long sureNanos;
    private boolean isAsked;

    void hear(long wallMillis, long nowNanos) {
        isAsked = wallMillis == 0;
        if (isAsked || wallMillis == toldMillis) {
            return;
        }
        if (toldMillis == 0 || wallMillis < toldMillis || nowNanos - toldNanos > SILENCE_NANOS) {
            runFromMillis = wallMillis;
        } else if (wallMillis - runFromMillis >= LEAST_RUN_MILLIS) {
            sureMillis = wallMillis;
            sureNanos = nowNanos;
        }
        toldMillis = wallMillis;
        toldNanos = nowNanos;
    }

    /** Zero unless it has seen the time move, and the books have since lost it. A count that set out before then may be stale. */
    long millis(long nowNanos) {
        return !isAsked || sureMillis == 0 ? 0 : sureMillis + (nowNanos - sureNanos) / Terms.NANOS_PER_MILLI;
    }
}
