package org.tamberlane.escrow.wallet;

import static org.tamberlane.escrow.lease.HeldAccount.BID;
import static org.tamberlane.escrow.lease.HeldAccount.SCARCE;

import it.unimi.dsi.fastutil.HashCommon;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.RecentUse;

/**
 * The room that a slice keeps for an impression that is worth many bids, as part of its {@link Demand}. A piece of that
 * amount pays for nothing, and bidders that each kept theirs would wait for each other for ever. So one that can't
 * complete it lets go, and rests for a random time that grows until few enough are asking.
 */
final class LargeBid {
    private static final long SECOND_NANOS = 1_000 * Terms.NANOS_PER_MILLI;
    private static final long MEMORY_NANOS = 600 * SECOND_NANOS;
    private static final long SCARCE_MEMORY_NANOS = 30 * SECOND_NANOS;

    /** Money that is not scarce is saved up for one of up to this many bids, however slowly pacing lets it out. */
    private static final int MOST_SAVED_BIDS = 1_000;

    /** Long enough to call idle money back from other regions. */
    private static final long PATIENCE_NANOS = 2 * SECOND_NANOS;

    private static final long FIRST_REST_NANOS = 2 * SECOND_NANOS;
    private static final long LONGEST_REST_NANOS = 16 * SECOND_NANOS;

    /** A larger one may be more than the whole budget, which each try then keeps from other bidders. */
    private static final long LONGEST_HUGE_REST_NANOS = 128 * SECOND_NANOS;

    // Columns
    private static final int AMOUNT = 0;
    private static final int MISSED = AMOUNT + 1;
    private static final int SHORT_SINCE = MISSED + 1;
    private static final int REST = SHORT_SINCE + 1;
    private static final int RESTS_UNTIL = REST + 1;

    /** What it had when it last let go. During the rest it asks for no more. */
    private static final int PIECE = RESTS_UNTIL + 1;

    static final int WIDTH = PIECE + 1;

    private final Slice slice;
    private final long[] page;
    private final int start;
    private final long nowNanos;

    LargeBid(Slice slice, long[] page, int start, long nowNanos) {
        this.slice = slice;
        this.page = page;
        this.start = start;
        this.nowNanos = nowNanos;
    }

    long nanoUsd() {
        return get(AMOUNT);
    }

    /** Returns how many of the slice's new misses are no demand, as it is resting from them. */
    long observe(long newlyUsedNanoUsd) {
        long misses = slice.collectLargeMisses();
        long miss = Math.min(slice.collectLargeMiss(), RecentUse.MOST_NANO_USD);
        if (get(AMOUNT) > 0 && newlyUsedNanoUsd >= get(AMOUNT)) {
            set(REST, 0);
            set(SHORT_SINCE, nowNanos);
        }
        boolean isIgnored = nowNanos < get(RESTS_UNTIL) && miss > get(PIECE);
        if (miss > 0 && !isIgnored) {
            if (get(AMOUNT) == 0 || slice.availableNanoUsd() >= get(AMOUNT)) {
                set(SHORT_SINCE, nowNanos);
            }
            set(AMOUNT, Math.max(get(AMOUNT), miss));
            set(MISSED, nowNanos);
        } else if (nowNanos - get(MISSED) > (slice.is(SCARCE) ? SCARCE_MEMORY_NANOS : MEMORY_NANOS)) {
            set(AMOUNT, 0);
        }
        if (get(AMOUNT) > 0) {
            letGoIfStuck();
        }
        return isIgnored ? misses : 0;
    }

    private void letGoIfStuck() {
        long piece = slice.availableNanoUsd();
        boolean isHuge = get(AMOUNT) > MOST_SAVED_BIDS * slice.get(BID);
        if (piece == 0 || piece >= get(AMOUNT) || !(isHuge || slice.is(SCARCE))) {
            set(SHORT_SINCE, nowNanos);
        } else if (nowNanos - get(SHORT_SINCE) > PATIENCE_NANOS) {
            set(
                    REST,
                    Math.clamp(2 * get(REST), FIRST_REST_NANOS, isHuge ? LONGEST_HUGE_REST_NANOS : LONGEST_REST_NANOS));
            // No two bidders' clocks agree to the nanosecond.
            set(RESTS_UNTIL, nowNanos + get(REST) + Math.floorMod(HashCommon.mix(nowNanos), get(REST)));
            set(PIECE, piece);
            set(AMOUNT, 0);
        }
    }

    private long get(int column) {
        return page[start + column];
    }

    private void set(int column, long value) {
        page[start + column] = value;
    }
}
