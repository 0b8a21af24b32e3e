package org.tamberlane.escrow.wallet;

import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.RecentUse;
import org.tamberlane.escrow.message.LargeWant;

/**
 * The part of a {@link Demand}'s row that is about impressions which count as many. A slice keeps the price of one only
 * if it has all of it, and otherwise asks for it whole. It asks for the least that it has missed as well as the largest,
 * so that a request which the campaign can't afford hides no other.
 */
final class LargeDemand {
    private static final long MEMORY_NANOS = 600_000 * Terms.NANOS_PER_MILLI;

    /** Scarce money waits this long for the next such request, and three of the usual gaps between them. */
    private static final long SCARCE_MEMORY_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private static final long LONGEST_GAP_NANOS = 10_000 * Terms.NANOS_PER_MILLI;

    /** A slice that has stopped counting misses counts one more this often. */
    private static final long RECOUNT_NANOS = 400 * Terms.NANOS_PER_MILLI;

    /** More than any budget. */
    private static final long MOST_NANO_USD = 2 * RecentUse.MOST_NANO_USD + 1;

    // Columns
    private static final int LARGEST = 0;

    /** The largest price that the slice covers. */
    private static final int KEPT = 1;

    /** The least that it does not. */
    private static final int NEXT = 2;

    /** When about the largest was last missed. */
    private static final int SEEN = 3;

    private static final int MISSED = 4;
    private static final int USUAL_GAP = 5;

    /** When the slice came to cover the kept price. */
    private static final int COVERED = 6;

    static final int WIDTH = 7;

    private final long[] page;
    private final int start;
    private final long nowNanos;

    LargeDemand(long[] page, int start, long nowNanos) {
        this.page = page;
        this.start = start;
        this.nowNanos = nowNanos;
    }

    /** @param otherGapNanos between the slice's other matches, which money that waits here is kept from */
    void observe(Slice slice, long otherGapNanos) {
        long least = Math.min(slice.collect(Slice.LEAST_MISS), MOST_NANO_USD);
        long largest = Math.min(slice.collect(Slice.LARGEST_MISS), MOST_NANO_USD);
        if (largest > 0) {
            long gap = get(MISSED) == 0 ? 0 : Math.min(nowNanos - get(MISSED), LONGEST_GAP_NANOS);
            set(USUAL_GAP, get(USUAL_GAP) == 0 ? gap : (get(USUAL_GAP) + gap) / 2);
            set(MISSED, nowNanos);
            set(SEEN, largest > get(LARGEST) / 2 ? nowNanos : get(SEEN));
            set(LARGEST, Math.max(get(LARGEST), largest));
            lack(least);
        }
        if (get(LARGEST) == 0) {
            return;
        }
        long unspent = slice.unspentNanoUsd();
        if (unspent < get(KEPT)) {
            lack(get(KEPT));
            set(KEPT, 0);
        }
        long keptBefore = get(KEPT);
        if (unspent >= get(NEXT)) {
            set(KEPT, Math.max(get(KEPT), get(NEXT)));
            set(NEXT, 0);
        }
        if (unspent >= get(LARGEST)) {
            set(KEPT, get(LARGEST));
        }
        if (get(KEPT) > keptBefore) {
            set(COVERED, nowNanos);
        }
        long memory = slice.is(Slice.SCARCE)
                ? SCARCE_MEMORY_NANOS + 3 * Math.min(get(USUAL_GAP), otherGapNanos)
                : MEMORY_NANOS;
        if (nowNanos - get(SEEN) > memory) {
            set(LARGEST, 0);
            set(KEPT, 0);
            set(NEXT, 0);
        } else if (get(KEPT) < get(LARGEST) && nowNanos - get(COVERED) > memory) {
            // Misses of a larger price do not say that this one still comes.
            set(KEPT, 0);
        }
    }

    /** Whether it should listen for another match, to learn that they go on and of what size. */
    boolean isDueToCount() {
        return get(LARGEST) > 0 && nowNanos - get(MISSED) >= RECOUNT_NANOS;
    }

    /** Whether money that was saved here may still be needed. Misses of a larger price do not say so. */
    boolean needsSavings() {
        return get(KEPT) > 0 || (get(LARGEST) > 0 && nowNanos - get(COVERED) <= MEMORY_NANOS);
    }

    long largestNanoUsd() {
        return get(LARGEST);
    }

    long keptNanoUsd() {
        return get(KEPT);
    }

    /** @param flowNanoUsd what other bids will take before the money is needed */
    LargeWant want(long flowNanoUsd) {
        if (get(KEPT) == get(LARGEST)) {
            return LargeWant.NONE;
        }
        return new LargeWant((get(NEXT) > 0 ? get(NEXT) : get(LARGEST)) + flowNanoUsd, get(LARGEST) + flowNanoUsd);
    }

    private void lack(long nanoUsd) {
        if (nanoUsd > 0 && (get(NEXT) == 0 || nanoUsd < get(NEXT))) {
            set(NEXT, nanoUsd);
        }
    }

    private long get(int column) {
        return page[start + column];
    }

    private void set(int column, long value) {
        page[start + column] = value;
    }
}
