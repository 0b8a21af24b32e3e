package org.tamberlane.auction.key;

import java.util.Arrays;
import java.util.Collection;

/**
 * The request's side of a comparison: a reusable set of keys or numeric codes. The campaign's side is a sorted
 * {@code long[]}. Short sets are scanned, and long ones are sorted when first searched.
 */
public final class KeySet {
    static final long[] NONE = {};
    private static final int MAX_SCANNED = 32;
    private static final int MAX_KEPT = 1024;
    private static final CommonArrays<long[]> COMMON = new CommonArrays<>(Arrays::hashCode);

    private long[] keys = NONE;
    private int size;
    private boolean sorted;

    /** The key of a numeric code, such as a creative attribute. */
    public static long code(int code) {
        return 1L << Integer.SIZE | Integer.toUnsignedLong(code);
    }

    public static long[] codes(Collection<Integer> codes) {
        KeySet keys = new KeySet();
        codes.forEach(code -> keys.add(code(code)));
        return keys.toSortedArray();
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

    public boolean containsAny(long[] sortedKeys) {
        if (size == 0) {
            return false;
        }
        if (sortedKeys.length <= Math.max(size, 8)) {
            for (long key : sortedKeys) {
                if (contains(key)) {
                    return true;
                }
            }
            return false;
        }
        for (int i = 0; i < size; i++) {
            if (Arrays.binarySearch(sortedKeys, keys[i]) >= 0) {
                return true;
            }
        }
        return false;
    }

    public boolean containsAll(long[] wanted) {
        for (long key : wanted) {
            if (!contains(key)) {
                return false;
            }
        }
        return true;
    }

    /** Bounds the work of a caller that does something for each key. */
    public void removeRepeatsIfLong() {
        if (size > MAX_SCANNED) {
            removeRepeats();
        }
    }

    /** The distinct keys. The result may be shared, and must not be changed. */
    public long[] toSortedArray() {
        removeRepeats();
        return size == 0 ? NONE : COMMON.share(Arrays.copyOf(keys, size));
    }

    private void removeRepeats() {
        sort();
        int distinct = 0;
        for (int i = 0; i < size; i++) {
            if (i == 0 || keys[i] != keys[distinct - 1]) {
                keys[distinct++] = keys[i];
            }
        }
        size = distinct;
    }

    private void sort() {
        if (!sorted) {
            Arrays.sort(keys, 0, size);
            sorted = true;
        }
    }
}
