package org.tamberlane.escrow.lease;

import java.util.Arrays;
import org.tamberlane.escrow.Terms;

/** About how much money was used in the last second: a sum that fades by a ninth every 125 ms, in two columns of a row. */
public final class RecentUse {
    /** Half of the largest budget. Wants are small multiples of this, and so can't overflow. */
    public static final long MOST_NANO_USD = 500_000_000_000_000_000L;

    public static final int WIDTH = 2;

    private static final long STEP_NANOS = 125 * Terms.NANOS_PER_MILLI;

    /** What is left after each number of steps. After the last, even the largest sum is less than a bid. */
    private static final double[] LEFT = new double[256];

    static {
        Arrays.setAll(LEFT, steps -> StrictMath.pow(8.0 / 9, steps));
    }

    private RecentUse() {}

    /** What was recently used, rounded down to whole bids. */
    public static long wholeBidsNanoUsd(long[] page, int at, long bidNanoUsd, long nowNanos) {
        long recent = fade(page, at, nowNanos);
        return recent < bidNanoUsd ? 0 : recent - recent % Math.max(1, bidNanoUsd);
    }

    public static void add(long[] page, int at, long usedNanoUsd, long nowNanos) {
        page[at] = Math.min(fade(page, at, nowNanos) + Math.min(usedNanoUsd, MOST_NANO_USD), MOST_NANO_USD);
    }

    private static long fade(long[] page, int at, long nowNanos) {
        long step = Math.floorDiv(nowNanos, STEP_NANOS);
        long steps = step - page[at + 1];
        if (steps > 0) {
            page[at] = steps < LEFT.length ? (long) ((double) page[at] * LEFT[(int) steps]) : 0;
        }
        page[at + 1] = step;
        return page[at];
    }
}
