package org.tamberlane.campaign;

/**
 * What the platform adds to a campaign's media cost. All of a bid's and a win's money comes from {@link #grossNanoUsd}. Win rows
 * are read through it too, so its results are part of the format. See journal/fees.md.
 *
 * <p>Bids and notices hold the terms {@link #packed} in one number, which is zero for {@link #NONE}.
 *
 * @param basisPoints hundredths of a percent of the media cost
 * @param cpmSteps ten-thousandths of a dollar for a thousand impressions
 */
public record Fees(int basisPoints, int cpmSteps) {
    public static final Fees NONE = new Fees(0, 0);
    public static final int MOST_BASIS_POINTS = 50_000;
    public static final int MOST_CPM_STEPS = 10_000_000;
    public static final int PACKED_BYTES = 5;
    public static final long ONE_IMPRESSION = 1_000_000;

    private static final int PERCENT_BITS = 16;

    /** Of a nano-dollar. A basis point of a nano-dollar is one, and so is a step for a millionth of an impression. */
    private static final long PARTS = 10_000;

    public Fees {
        if (basisPoints < 0 || basisPoints > MOST_BASIS_POINTS || cpmSteps < 0 || cpmSteps > MOST_CPM_STEPS) {
            throw new IllegalArgumentException("a fee is out of range");
        }
    }

    /** @throws IllegalArgumentException unless some terms are packed so */
    public static Fees of(long packed) {
        if (!isPacked(packed)) {
            throw new IllegalArgumentException("a fee is out of range");
        }
        return new Fees((int) basisPointsOf(packed), (int) cpmStepsOf(packed));
    }

    public static boolean isPacked(long packed) {
        return basisPointsOf(packed) <= MOST_BASIS_POINTS && cpmStepsOf(packed) <= MOST_CPM_STEPS;
    }

    public long packed() {
        return (long) cpmSteps << PERCENT_BITS | basisPoints;
    }

    /**
     * A media cost with both fees, whose exact sum is rounded down once.
     *
     * @param millionths how many impressions the cost is for
     */
    public static long grossNanoUsd(long packed, long mediaNanoUsd, long millionths) {
        if (packed == 0) {
            return mediaNanoUsd;
        }
        long perParts = PARTS + basisPointsOf(packed);
        long wholes = mediaNanoUsd / PARTS * perParts;
        long rest = (mediaNanoUsd % PARTS * perParts + cpmFeeParts(packed, millionths)) / PARTS;
        long gross = wholes + rest + cpmFeeNanoUsd(packed, millionths);
        // No budget comes near the largest number, so a bid that would pass it is refused.
        boolean overflows = Math.multiplyHigh(mediaNanoUsd / PARTS, perParts) != 0 || (wholes | gross) < 0;
        return overflows ? Long.MAX_VALUE : gross;
    }

    /**
     * The highest media cost whose gross is within an amount, or a negative number if even none is too much. Each nano-dollar of
     * media raises the gross, so this undoes {@link #grossNanoUsd} exactly.
     */
    public static long mediaWithinNanoUsd(long packed, long grossNanoUsd, long millionths) {
        if (packed == 0) {
            return grossNanoUsd;
        }
        long perParts = PARTS + basisPointsOf(packed);
        long left = grossNanoUsd - cpmFeeNanoUsd(packed, millionths);
        if (left < 0) {
            return -1;
        }
        long restParts = left % perParts * PARTS + PARTS - 1 - cpmFeeParts(packed, millionths);
        return left / perParts * PARTS + restParts / perParts;
    }

    /** The whole nano-dollars of the fee for impressions. */
    private static long cpmFeeNanoUsd(long packed, long millionths) {
        return millionths == ONE_IMPRESSION
                ? cpmStepsOf(packed) * (ONE_IMPRESSION / PARTS)
                : Rates.scaleDown(cpmStepsOf(packed), millionths, PARTS);
    }

    /** What those leave of it. */
    private static long cpmFeeParts(long packed, long millionths) {
        return millionths % PARTS * cpmStepsOf(packed) % PARTS;
    }

    private static long basisPointsOf(long packed) {
        return packed & ((1 << PERCENT_BITS) - 1);
    }

    private static long cpmStepsOf(long packed) {
        return packed >>> PERCENT_BITS;
    }
}
