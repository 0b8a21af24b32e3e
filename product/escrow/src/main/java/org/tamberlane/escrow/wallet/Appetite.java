package org.tamberlane.escrow.wallet;

import org.tamberlane.escrow.lease.RecentUse;

/** Asks for everything, so that each budget is split equally. */
final class Appetite {
    private static final long EVERYTHING_NANOS = 10_000_000_000_000_000L;

    private final RecentUse recentUse = new RecentUse();
    private long largeBidNanos;

    /** Takes over what the same campaign's last slice had learned. */
    void inherit(Appetite last, long nowNanos) {
        recentUse.add(last.recentUse.nanosPerSecond(nowNanos), nowNanos);
        largeBidNanos = last.largeBidNanos;
    }

    /** Sets what the slice wants, and gives back any surplus. */
    void resize(Slice slice, long newlyUsedNanos, long nowNanos) {
        slice.wantedNanos = EVERYTHING_NANOS;
    }

    boolean isIdle(Slice slice, long nowNanos) {
        return recentUse.nanosPerSecond(nowNanos) < Math.max(1, slice.listing().bidNanos());
    }
}
