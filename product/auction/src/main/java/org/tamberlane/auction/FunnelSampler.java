package org.tamberlane.auction;

import java.util.SplittableRandom;

/**
 * Picks the imps for which the campaigns that matched but did not bid are counted, which costs far more than finding the winner. Each second
 * starts by picking every imp, and the odds halve after every few picks. So counts are exact in light traffic, and their
 * cost grows only with the logarithm of the rate.
 */
final class FunnelSampler {
    private static final int EXACT_PER_SECOND = 32;
    private static final int PICKS_PER_HALVING = 4;
    private static final int MAX_WEIGHT = 1 << 20;

    private final SplittableRandom random;
    private long second;
    private int weight = 1;
    private int picksUntilHalving = EXACT_PER_SECOND;

    FunnelSampler(SplittableRandom random) {
        this.random = random;
    }

    /** How many imps the next one stands for, or 0 if it is not picked. */
    int nextWeight(long wallMillis) {
        if (wallMillis / 1000 != second) {
            second = wallMillis / 1000;
            weight = 1;
            picksUntilHalving = EXACT_PER_SECOND;
        }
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
