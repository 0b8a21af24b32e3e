package org.tamberlane.bidder.user;

import org.tamberlane.profiles.store.Seal;

/**
 * Tells whether seals are still being renewed. A store ends them by its own wall clock, so one that has stepped back, or
 * has started from a dump, may show an old seal as live.
 */
final class Renewals {
    private static final long LIFE_NANOS = Seal.LIFE.toNanos();

    private long newestMadeNanos;
    private long heardNanos;
    private long renewedNanos;
    private boolean isRenewed;

    /** Hears of a seal that was made then on another clock, and says whether it may be believed. */
    synchronized boolean vouchFor(long madeNanos, long nowNanos) {
        long gainNanos = madeNanos - newestMadeNanos;
        if (newestMadeNanos == 0 || nowNanos - heardNanos > LIFE_NANOS || gainNanos < -LIFE_NANOS) {
            newestMadeNanos = madeNanos;
            isRenewed = false;
        } else if (gainNanos > 0) {
            newestMadeNanos = madeNanos;
            renewedNanos = nowNanos;
            isRenewed = true;
        }
        heardNanos = nowNanos;
        return isRenewed && nowNanos - renewedNanos <= LIFE_NANOS;
    }
}
