package org.tamberlane.escrow.wallet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.table.Rows;

/**
 * A bidder's money for one campaign, as the wallet's thread sees it. Bidding threads share the row through
 * {@link Slices}, and the account's totals catch up with them when the slice has been touched.
 */
final class Slice extends HeldAccount {
    static final VarHandle ATOMIC = MethodHandles.arrayElementVarHandle(long[].class);

    // Changed atomically
    static final int AVAILABLE = HELD_WIDTH;
    static final int COMMITTED = AVAILABLE + 1;

    // From the listing
    static final int REVISION = COMMITTED + 1;
    static final int DAYS = REVISION + 1;

    // Counted without synchronisation, as an estimate will do
    static final int MISSES = DAYS + 1;
    static final int MISSES_TO_COUNT = MISSES + 1;

    /** The misses that were above one ordinary bid, since the wallet last looked, and their least and largest amounts. */
    static final int LARGE_MISSES = MISSES_TO_COUNT + 1;

    static final int LEAST_MISS = LARGE_MISSES + 1;
    static final int LARGEST_MISS = LEAST_MISS + 1;

    private static final int MISSES_COLLECTED = LARGEST_MISS + 1;

    /** Money apart from {@link #AVAILABLE}, which only a bid above the ordinary one may take. Changed atomically. */
    static final int SAVED = MISSES_COLLECTED + 1;

    /** What unsent bids have taken from {@link #SAVED}. Changed atomically. */
    static final int DRAWN = SAVED + 1;

    /** A long window in which the campaign has had a match, and has no slice. */
    static final int MISSED_WINDOW = DRAWN + 1;

    /** The savings before a far smaller bid took some, or zero. Changed without synchronisation, as is the next. */
    static final int BEFORE_DIP = MISSED_WINDOW + 1;

    /** Whether a bid above the ordinary one was paid for since the wallet last looked. */
    static final int LARGE_PAID = BEFORE_DIP + 1;

    static final int SLICE_WIDTH = LARGE_PAID + 1;

    /** More than any standing money, so that a broker which has not heard of the recall grants nothing either. */
    private static final long REFUSAL_NANO_USD = 1_000_000_000_000_000_000L;

    Slice(Rows rows, int row) {
        super(rows, row);
    }

    /** See {@link Rows#load(int)}. */
    long load() {
        return Rows.load(page, start, SLICE_WIDTH);
    }

    static FundingState fundingState(long[] page, int start) {
        long available = (long) ATOMIC.getVolatile(page, start + AVAILABLE);
        if (available >= page[start + BID]) {
            return FundingState.FUNDED;
        }
        boolean hasSavings = available + (long) ATOMIC.getVolatile(page, start + SAVED) > page[start + BID];
        return hasSavings || page[start + MISSES_TO_COUNT] > page[start + MISSES]
                ? FundingState.COUNTING_MISSES
                : FundingState.NONE;
    }

    /** Takes up to so much from a column that threads share, and returns how much that was. */
    static long take(long[] page, int at, long mostNanoUsd) {
        for (long there; mostNanoUsd > 0 && (there = (long) ATOMIC.getVolatile(page, at)) > 0; ) {
            long taken = Math.min(mostNanoUsd, there);
            if (ATOMIC.compareAndSet(page, at, there, there - taken)) {
                return taken;
            }
        }
        return 0;
    }

    FundingState fundingState() {
        return is(RECALLED) ? FundingState.NONE : fundingState(page, start);
    }

    long availableNanoUsd() {
        return (long) ATOMIC.getVolatile(page, start + AVAILABLE);
    }

    long savedNanoUsd() {
        return (long) ATOMIC.getVolatile(page, start + SAVED);
    }

    /** Sets aside as much of this as is available. */
    void save(long nanoUsd) {
        var _ = (long) ATOMIC.getAndAdd(page, start + SAVED, take(page, start + AVAILABLE, nanoUsd));
    }

    void releaseSavings() {
        deposit(take(page, start + SAVED, Long.MAX_VALUE));
    }

    void giveBackSavings() {
        add(RETURNED, take(page, start + SAVED, Long.MAX_VALUE));
    }

    boolean isCountingMisses() {
        return get(MISSES_TO_COUNT) > get(MISSES);
    }

    void countMisses(int most) {
        set(MISSES_TO_COUNT, get(MISSES) + most);
    }

    long collectMisses() {
        long misses = get(MISSES) - get(MISSES_COLLECTED);
        add(MISSES_COLLECTED, misses);
        return Math.max(0, misses);
    }

    /** Takes one of the columns about large misses, and clears it. */
    long collect(int column) {
        long value = get(column);
        if (value > 0) {
            set(column, 0);
        }
        return value;
    }

    /** Brings the used total up to date, and returns by how much. */
    long collectUsed() {
        long newlyUsed = (long) ATOMIC.getVolatile(page, start + COMMITTED) - get(USED);
        add(USED, newlyUsed);
        return newlyUsed;
    }

    void deposit(long nanoUsd) {
        var _ = (long) ATOMIC.getAndAdd(page, start + AVAILABLE, nanoUsd);
    }

    /** Returns to the broker as much of this as is neither reserved nor saved. */
    void giveBack(long nanoUsd) {
        add(RETURNED, take(page, start + AVAILABLE, nanoUsd));
    }

    @Override
    protected long unspokenNanoUsd() {
        return is(RECALLED) ? REFUSAL_NANO_USD : window() == Windows.ORDINARY ? standingNanoUsd() : 0;
    }
}
