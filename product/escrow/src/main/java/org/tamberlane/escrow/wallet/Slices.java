package org.tamberlane.escrow.wallet;

import static org.tamberlane.escrow.lease.HeldAccount.BID;
import static org.tamberlane.escrow.lease.HeldAccount.DELAY_SECONDS;
import static org.tamberlane.escrow.lease.HeldAccount.EXCHANGE_MARK;
import static org.tamberlane.escrow.lease.HeldAccount.KEY;
import static org.tamberlane.escrow.wallet.Slice.ATOMIC;
import static org.tamberlane.escrow.wallet.Slice.AVAILABLE;
import static org.tamberlane.escrow.wallet.Slice.BEFORE_DIP;
import static org.tamberlane.escrow.wallet.Slice.COMMITTED;
import static org.tamberlane.escrow.wallet.Slice.DRAWN;
import static org.tamberlane.escrow.wallet.Slice.LARGEST_MISS;
import static org.tamberlane.escrow.wallet.Slice.LARGE_MISSES;
import static org.tamberlane.escrow.wallet.Slice.LARGE_PAID;
import static org.tamberlane.escrow.wallet.Slice.LEAST_MISS;
import static org.tamberlane.escrow.wallet.Slice.MISSES;
import static org.tamberlane.escrow.wallet.Slice.REVISION;
import static org.tamberlane.escrow.wallet.Slice.SAVED;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntConsumer;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.ShowingDelay;
import org.tamberlane.escrow.table.Rows;

/** One lease's {@link Slice}s, as the bidding threads see them. Nothing here takes a lock or makes garbage. */
final class Slices {
    private static final VarHandle ROW = MethodHandles.arrayElementVarHandle(int[].class);

    final Rows rows = new Rows(Slice.SLICE_WIDTH);

    /** A bit for each row that a thread has changed since the wallet looked. */
    private final Rows touched = new Rows(1);

    /** By window and campaign. Each is one more than the row, and zero for a campaign that must not bid. */
    private volatile int[][] shown = new int[Windows.COUNT][0];

    /** The campaign's row, or {@link Permit#REFUSED}. */
    int rowOf(int campaign, int window) {
        int[] known = shown[window];
        return campaign < known.length ? (int) ROW.getVolatile(known, campaign) - 1 : Permit.REFUSED;
    }

    long get(int row, int column) {
        return rows.page(row)[rows.start(row) + column];
    }

    int reserve(int campaign, int window, long revision, long nanoUsd) {
        int row = rowOf(campaign, window);
        if (row == Permit.REFUSED && window != Windows.ORDINARY) {
            askFor(campaign, window);
        }
        if (row == Permit.REFUSED || get(row, REVISION) != revision) {
            return Permit.REFUSED;
        }
        long[] page = rows.page(row);
        int start = rows.start(row);
        if (nanoUsd > page[start + BID]) {
            drawSavings(page, start, nanoUsd);
        }
        for (long available; (available = (long) ATOMIC.getVolatile(page, start + AVAILABLE)) >= nanoUsd; ) {
            if (ATOMIC.compareAndSet(page, start + AVAILABLE, available, available - nanoUsd)) {
                // Until now the row could have settled and gone to another account. With money out, it can't.
                if (page[start + KEY] >>> Integer.SIZE == campaign && Windows.of((int) page[start + KEY]) == window) {
                    return row;
                }
                cancel(row, nanoUsd);
                return Permit.REFUSED;
            }
        }
        if (nanoUsd > page[start + BID]) {
            long least = page[start + LEAST_MISS];
            page[start + LEAST_MISS] = least == 0 ? nanoUsd : Math.min(least, nanoUsd);
            page[start + LARGEST_MISS] = Math.max(page[start + LARGEST_MISS], nanoUsd);
            page[start + LARGE_MISSES]++;
        }
        page[start + MISSES]++;
        touch(row);
        return Permit.REFUSED;
    }

    void commit(int row, long nanoUsd, int delaySeconds, int exchangeMark) {
        long[] page = rows.page(row);
        int start = rows.start(row);
        page[start + DELAY_SECONDS] = ShowingDelay.blend((int) page[start + DELAY_SECONDS], delaySeconds);
        page[start + EXCHANGE_MARK] = exchangeMark;
        var _ = takeDrawn(page, start, nanoUsd);
        var _ = (long) ATOMIC.getAndAdd(page, start + COMMITTED, nanoUsd);
        touch(row);
    }

    void cancel(int row, long nanoUsd) {
        long[] page = rows.page(row);
        int start = rows.start(row);
        long drawn = takeDrawn(page, start, nanoUsd);
        // The row may settle as soon as the last of its money is back.
        if (drawn > 0) {
            var _ = (long) ATOMIC.getAndAdd(page, start + SAVED, drawn);
        }
        if (drawn < nanoUsd) {
            var _ = (long) ATOMIC.getAndAdd(page, start + AVAILABLE, nanoUsd - drawn);
        }
        touch(row);
    }

    /** For the wallet's thread. {@link Permit#REFUSED} hides the campaign. */
    void show(int campaign, int window, int row) {
        var _ = touched.page(Math.max(0, row) / Long.SIZE);
        if (campaign >= shown[window].length) {
            int[][] grown = shown.clone();
            grown[window] = IntArrays.grow(grown[window], campaign + 1);
            shown = grown;
        }
        if (rowOf(campaign, window) != row) {
            ROW.setVolatile(shown[window], campaign, row + 1);
        }
    }

    /** For the wallet's thread. A row that is touched again meanwhile is there next time. */
    void takeTouched(int rowCount, IntConsumer action) {
        for (int word = 0; word * Long.SIZE < rowCount; word++) {
            long[] page = touched.page(word);
            if ((long) ATOMIC.getVolatile(page, touched.start(word)) != 0) {
                for (long bits = (long) ATOMIC.getAndSet(page, touched.start(word), 0L); bits != 0; bits &= bits - 1) {
                    action.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
            }
        }
    }

    /** Has the wallet open a slice, by way of the campaign's ordinary one. */
    private void askFor(int campaign, int window) {
        int row = rowOf(campaign, Windows.ORDINARY);
        if (row != Permit.REFUSED) {
            rows.page(row)[rows.start(row) + Slice.MISSED_WINDOW] = window;
            touch(row);
        }
    }

    /** Only if the bid can then be paid, since ordinary bids could take what it left. Of the bids that are far smaller than the savings, only one may dip into them until they are made up, so that no rush spends them. */
    private static void drawSavings(long[] page, int start, long nanoUsd) {
        long saved = (long) ATOMIC.getVolatile(page, start + SAVED);
        long available = (long) ATOMIC.getVolatile(page, start + AVAILABLE);
        boolean isSmaller = nanoUsd <= saved / 2;
        boolean draws = saved > 0
                && saved + available >= nanoUsd
                && !(isSmaller && (available >= nanoUsd || page[start + BEFORE_DIP] != 0));
        page[start + LARGE_PAID] |= draws || available >= nanoUsd ? 1 : 0;
        if (draws) {
            page[start + BEFORE_DIP] = isSmaller ? saved : 0;
            long drawn = Slice.take(page, start + SAVED, nanoUsd);
            if (drawn > 0) {
                var _ = (long) ATOMIC.getAndAdd(page, start + DRAWN, drawn);
                var _ = (long) ATOMIC.getAndAdd(page, start + AVAILABLE, drawn);
            }
        }
    }

    /** How much of a bid that is now sent or given up came from the savings. */
    private static long takeDrawn(long[] page, int start, long nanoUsd) {
        return nanoUsd > page[start + BID] ? Slice.take(page, start + DRAWN, nanoUsd) : 0;
    }

    private void touch(int row) {
        long[] page = touched.page(row / Long.SIZE);
        int at = touched.start(row / Long.SIZE);
        if (((long) ATOMIC.getVolatile(page, at) & (1L << row)) == 0) {
            var _ = (long) ATOMIC.getAndBitwiseOr(page, at, 1L << row);
        }
    }
}
