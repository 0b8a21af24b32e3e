package org.tamberlane.escrow.message;

import org.tamberlane.escrow.table.Rows;

/**
 * The running totals of one (campaign, generation, lease), as one end of the lease knows them. This is only a view of a
 * row, to which each role adds columns.
 *
 * <p>Money that comes back is leased again, so the totals have no bound. They wrap around, like TCP's sequence numbers.
 * Only their differences mean anything, and those never wrap: compare {@code a - b > 0}, never {@code a > b}.
 */
public class Totals {
    public static final int GRANTED = 0;
    public static final int USED = 1;
    public static final int RETURNED = 2;

    /** The total that the holder wants granted. Nothing is granted beyond it. */
    public static final int WANTED = 3;

    public static final int WIDTH = 4;

    /** More than a working holder ever has and wants together, and less than half of a {@code long}. */
    public static final long MOST_UNSPENT_NANO_USD = 4_000_000_000_000_000_000L;

    public final int row;
    protected final long[] page;
    protected final int start;

    public Totals(Rows rows, int row) {
        this.row = row;
        this.page = rows.page(row);
        this.start = rows.start(row);
    }

    public final long get(int column) {
        return page[start + column];
    }

    public final void set(int column, long value) {
        page[start + column] = value;
    }

    public final void add(int column, long more) {
        page[start + column] += more;
    }

    /** Granted, and not known to be used or returned. */
    public final long unspentNanoUsd() {
        return get(GRANTED) - get(USED) - get(RETURNED);
    }

    /** Wanted, and not yet granted. */
    public final long unmetNanoUsd() {
        return Math.max(0, Math.min(get(WANTED) - get(GRANTED), MOST_UNSPENT_NANO_USD - unspentNanoUsd()));
    }

    /** Wants enough to have this much unspent. */
    public final void wantUnspent(long nanoUsd) {
        set(WANTED, get(USED) + get(RETURNED) + nanoUsd);
    }
}
