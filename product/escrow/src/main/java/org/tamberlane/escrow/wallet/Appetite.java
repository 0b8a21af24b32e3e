package org.tamberlane.escrow.wallet;

import org.tamberlane.escrow.lease.RecentUse;

/** Decides how much one slice should hold: a standing couple of bids, plus what it has lately used in a second. */
final class Appetite {
    private static final int STANDING_BIDS = 2;
    private static final int GROWTH_WHEN_DRY = 4;

    private final RecentUse recentUse = new RecentUse();
    private long largeBidNanos;

    /** Takes over what the same campaign's last slice had learned. */
    void inherit(Appetite last, long nowNanos) {
        recentUse.add(last.recentUse.nanosPerSecond(nowNanos), nowNanos);
        largeBidNanos = last.largeBidNanos;
    }

    /** Sets what the slice wants, and gives back any surplus. */
    void resize(Slice slice, long newlyUsedNanos, long nowNanos) {
        long bid = slice.listing().bidNanos();
        boolean ranDry = slice.availableNanos() < bid && slice.unmetNanos() == 0;
        recentUse.add(ranDry ? GROWTH_WHEN_DRY * newlyUsedNanos : newlyUsedNanos, nowNanos);
        largeBidNanos = Math.max(largeBidNanos, slice.collectLargeMiss());
        long target = STANDING_BIDS * Math.max(bid, largeBidNanos)
                + recentUse.nanosPerSecond(nowNanos) / Math.max(1, bid) * bid;
        if (slice.unspentNanos() > 2 * target) {
            slice.giveBack(slice.unspentNanos() - target);
        }
        long expected = slice.unspentNanos() + slice.unmetNanos();
        if (expected < target - target / 4 || expected > 2 * target) {
            slice.wantedNanos = slice.usedNanos + slice.returnedNanos + target;
        }
    }

    boolean isIdle(Slice slice, long nowNanos) {
        return recentUse.nanosPerSecond(nowNanos) < Math.max(1, slice.listing().bidNanos());
    }
}
