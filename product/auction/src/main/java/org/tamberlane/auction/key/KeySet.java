package org.tamberlane.auction.key;

import java.util.Arrays;

/**
 * The request's side of a comparison: a reusable set of keys or numeric codes. The campaign's side is a sorted
 * range of a {@code long[]}. Short sets are scanned, and long ones are sorted when first searched.
 */
public final class KeySet {
    private static final long[] NONE = {};
    private static final int MAX_SCANNED = 32;
    private static final int MAX_KEPT = 1024;

    private long[] keys = NONE;
    private int size;
    private boolean sorted;

    /** The key of a numeric code, such as a creative attribute. */
    public static long code(int code) {
        return 1L << Integer.SIZE | Integer.toUnsignedLong(code);
    }

    /** Sorts a range and moves its distinct keys to the front. Returns where those end. */
    public static int sortDistinct(long[] keys, int from, int to) {
        Arrays.sort(keys, from, to);
        int end = from;
        for (int i = from; i < to; i++) {
            if (i == from || keys[i] != keys[end - 1]) {
                keys[end++] = keys[i];
            }
        }
        return end;
    }

    public void clear() {
        if (keys.length > MAX_KEPT) {
            keys = NONE;
        }
        size = 0;
    }

    /** Ignores {@link Kind#NO_KEY}. */
    public void add(long key) {
        if (key == Kind.NO_KEY) {
            return;
        }
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, Math.max(4, 2 * size));
        }
        keys[size++] = key;
        sorted = false;
    }

    /** The number of keys added, repeats included. */
    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public long get(int index) {
        return keys[index];
    }

    public boolean contains(long key) {
        if (size > MAX_SCANNED) {
            sort();
            return Arrays.binarySearch(keys, 0, size, key) >= 0;
        }
        for (int i = 0; i < size; i++) {
            if (keys[i] == key) {
                return true;
            }
        }
        return false;
    }

    /** As an allow list, of which an empty one allows everything. */
    public boolean allows(long key) {
        return size == 0 || contains(key);
    }

    public boolean containsAny(long[] sortedKeys, int from, int to) {
        if (size == 0) {
            return false;
        }
        // A scan's reads don't wait for each other, as a search's do.
        if (to - from <= Math.max(size, MAX_SCANNED)) {
            for (int at = from; at < to; at++) {
                if (contains(sortedKeys[at])) {
                    return true;
                }
            }
            return false;
        }
        for (int i = 0; i < size; i++) {
            if (Arrays.binarySearch(sortedKeys, from, to, keys[i]) >= 0) {
                return true;
            }
        }
        return false;
    }

    public boolean containsAll(long[] wanted, int from, int to) {
        for (int at = from; at < to; at++) {
            if (!contains(wanted[at])) {
                return false;
            }
        }
        return true;
    }

    /** Bounds the work of a caller that does something for each key. */
    public void removeRepeatsIfLong() {
        if (size > MAX_SCANNED) {
            size = sortDistinct(keys, 0, size);
            sorted = true;
        }
    }

    private void sort() {
        if (!sorted) {
            Arrays.sort(keys, 0, size);
            sorted = true;
        }
    }
}
