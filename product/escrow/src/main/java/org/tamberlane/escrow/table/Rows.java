package org.tamberlane.escrow.table;

import java.util.Arrays;

/**
 * A table of {@code long}s whose rows start as zeros and never move, so it gives the collector nothing to trace. One
 * thread grows it. Others may use any row that it has told them of.
 */
public final class Rows {
    private static final int PAGE_BITS = 9;
    private static final int PAGE_ROWS = 1 << PAGE_BITS;

    /** So many share a cache line. */
    private static final int LINE_COLUMNS = 8;

    private final int width;
    private volatile long[][] pages = {};

    public Rows(int width) {
        this.width = width;
    }

    /** The array that holds a row. The table grows to have it. */
    public long[] page(int row) {
        long[][] known = pages;
        return row >>> PAGE_BITS < known.length ? known[row >>> PAGE_BITS] : grow(row >>> PAGE_BITS);
    }

    /** Where a row starts in its page. */
    public int start(int row) {
        return (row & (PAGE_ROWS - 1)) * width;
    }

    /** All rows from this one on are zeros. */
    public int size() {
        return pages.length << PAGE_BITS;
    }

    /** Reads a row into the processor's cache, and returns a sum that means nothing. The table does not grow. */
    public long load(int row) {
        return row < size() ? load(page(row), start(row), width) : 0;
    }

    /** The same for a row that has been found. */
    public static long load(long[] page, int start, int width) {
        long sum = page[start + width - 1];
        for (int column = 0; column < width; column += LINE_COLUMNS) {
            sum += page[start + column];
        }
        return sum;
    }

    public void clear(int row) {
        if (row < size()) {
            Arrays.fill(page(row), start(row), start(row) + width, 0);
        }
    }

    private long[] grow(int page) {
        long[][] more = Arrays.copyOf(pages, page + 1);
        for (int i = pages.length; i <= page; i++) {
            more[i] = new long[PAGE_ROWS * width];
        }
        pages = more;
        return more[page];
    }
}
