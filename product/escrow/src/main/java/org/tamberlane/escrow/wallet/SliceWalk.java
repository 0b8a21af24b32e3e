package org.tamberlane.escrow.wallet;

import java.util.function.Consumer;
import org.tamberlane.escrow.lease.HeldAccounts;
import org.tamberlane.escrow.table.RowSet;

/**
 * Visits a set of slices. The wallet's thread finds their rows out of every cache, so it first reads a few dozen in short
 * loops, where the processor waits for many lines at once. See journal/ledger-cold-caches.md.
 */
final class SliceWalk {
    private static final int MOST_LOADED = 32;

    private final HeldAccounts<Slice> accounts;
    private final Demand.Table demands;
    private final Slice[] loaded = new Slice[MOST_LOADED];

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long read;

    SliceWalk(HeldAccounts<Slice> accounts, Demand.Table demands) {
        this.accounts = accounts;
        this.demands = demands;
    }

    /** Takes each row out of the set, in order, just before its visit. A visit may put its own row back. */
    void drain(RowSet rows, Consumer<Slice> visit) {
        for (int row = rows.next(0); row != RowSet.NONE; ) {
            int count = 0;
            for (; row != RowSet.NONE && count < MOST_LOADED; row = rows.next(row + 1)) {
                loaded[count++] = accounts.at(row);
            }
            load(count);
            for (int i = 0; i < count; i++) {
                rows.remove(loaded[i].row);
                visit.accept(loaded[i]);
            }
        }
    }

    private void load(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += loaded[i].load();
        }
        for (int i = 0; i < count; i++) {
            sum += demands.load(loaded[i]);
        }
        read = sum;
    }
}
