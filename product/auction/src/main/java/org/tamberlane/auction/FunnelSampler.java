package org.tamberlane.auction;

import java.util.SplittableRandom;

/**
 * Picks the imps for which the campaigns that matched but did not bid are counted, which costs far more than finding the
 * winner. A second starts by picking every imp or, after a busy one, at odds that would have picked about a dozen of
 * that one's. If it picks many more, the odds halve after every few. So counts are exact in light traffic, and their cost
 * does not grow with the rate.
 */
final class FunnelSampler {
    private static final int EXACT_PER_SECOND = 32;
    private static final int PICKS_PER_HALVING = 4;
    private static final int BUSY_IMPS_PER_SECOND = 256;
    private static final int LEAST_PICKS_WHEN_BUSY = 8;
    private static final int MAX_WEIGHT = 1 << 20;

    private final SplittableRandom random;
    private long second;
    private int impsThisSecond;
    private int weight = 1;
    private int picksUntilHalving = EXACT_PER_SECOND;

    FunnelSampler(SplittableRandom random) {
        this.random = random;
    }

    /** How many imps the next one stands for, or 0 if it is not picked. */
    int nextWeight(long wallMillis) {
        if (wallMillis / 1000 != second) {
            boolean busy = wallMillis / 1000 == second + 1 && impsThisSecond >= BUSY_IMPS_PER_SECOND;
            weight = busy ? Integer.highestOneBit(impsThisSecond / LEAST_PICKS_WHEN_BUSY) : 1;
            second = wallMillis / 1000;
            impsThisSecond = 0;
            picksUntilHalving = EXACT_PER_SECOND;
        }
        impsThisSecond++;
        if ((random.nextInt() & (weight - 1)) != 0) {
            return 0;
        }
        int picked = weight;
        if (--picksUntilHalving == 0) {
            weight = Math.min(2 * weight, MAX_WEIGHT);
            picksUntilHalving = PICKS_PER_HALVING;
        }
        return picked;
    }
}
