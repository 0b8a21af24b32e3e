package org.tamberlane.escrow.table;

import java.util.Arrays;

/** A bitmap of rows. Unlike a {@code BitSet}, it knows its size and can walk an intersection. */
public final class RowSet {
    public static final int NONE = -1;

    private long[] words = {};
    private int size;

    public boolean contains(int row) {
        return row >>> 6 < words.length && (words[row >>> 6] & (1L << row)) != 0;
    }

    public void add(int row) {
        if (!contains(row)) {
            if (row >>> 6 >= words.length) {
                words = Arrays.copyOf(words, Math.max((row >>> 6) + 1, 2 * words.length));
            }
            words[row >>> 6] |= 1L << row;
            size++;
        }
    }

    /** Says whether it was there. */
    public boolean remove(int row) {
        if (!contains(row)) {
            return false;
        }
        words[row >>> 6] &= ~(1L << row);
        size--;
        return true;
    }

    public void set(int row, boolean present) {
        if (present) {
            add(row);
        } else {
            remove(row);
        }
    }

    public int size() {
        return size;
    }

    /** The first row from this one on, or {@link #NONE}. */
    public int next(int from) {
        return nextAlsoIn(this, from);
    }

    /** The same, of those that another set has too. */
    public int nextAlsoIn(RowSet other, int from) {
        int end = size == 0 || other.size == 0 ? 0 : Math.min(words.length, other.words.length);
        long mask = -1L << from;
        for (int word = from >>> 6; word < end; word++, mask = -1L) {
            long both = words[word] & other.words[word] & mask;
            if (both != 0) {
                return (word << 6) + Long.numberOfTrailingZeros(both);
            }
        }
        return NONE;
    }
}
