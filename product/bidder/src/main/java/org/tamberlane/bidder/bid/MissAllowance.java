package org.tamberlane.bidder.bid;

import java.util.concurrent.TimeUnit;

/**
 * Limits the time that one thread spends matching campaigns that have no money, only to count their demand. After a
 * start, or when money lapses, thousands want that at once, and would make each request many times dearer.
 */
final class MissAllowance {
    /** A miss takes one or two microseconds. */
    static final long NANOS_PER_MISS = TimeUnit.MICROSECONDS.toNanos(20);

    static final int BURST_MISSES = 200;

    static final long LONGEST_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private long paidUntilNanos;

    MissAllowance(long nowNanos) {
        paidUntilNanos = nowNanos;
    }

    boolean isLeft(long nowNanos) {
        return paidUntilNanos - nowNanos < BURST_MISSES * NANOS_PER_MISS;
    }

    void spend(long nowNanos) {
        paidUntilNanos = nowNanos + Math.clamp(paidUntilNanos - nowNanos, 0, LONGEST_DEBT_NANOS) + NANOS_PER_MISS;
    }
}
