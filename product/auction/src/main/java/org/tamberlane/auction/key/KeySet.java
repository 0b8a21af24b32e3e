package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The request's side of a comparison: a reusable set of keys or numeric codes. The campaign's side is a sorted
 * range of a {@code long[]}. A short set is scanned. A long one has a hash table too, and takes no key twice.
 */
public final class KeySet {
    private static final long[] NONE = {};
    private static final int MAX_SCANNED = 32;
    private static final int MAX_KEPT = 1024;

    /** Unknown to senders, who could otherwise choose keys that collide. */
    private static final long SCATTER = ThreadLocalRandom.current().nextLong() | 1;

    private long[] keys = NONE;
    private int size;

    /** Open addressing, at most half full. Its first {@link #tableSize} words are in use while the set is long. */
    private long[] table = NONE;

    private int tableSize;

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
        if (size >= MAX_SCANNED) {
            tableSize = 0;
            if (keys.length > MAX_KEPT) {
                keys = NONE;
                table = NONE;
            }
        }
        size = 0;
    }

    /** Ignores {@link Kind#NO_KEY}. */
    public void add(long key) {
        if (key == Kind.NO_KEY || (size >= MAX_SCANNED && !enter(key))) {
            return;
        }
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, Math.max(4, 2 * size));
        }
        keys[size++] = key;
    }

    public void addAll(KeySet other) {
        for (int i = 0; i < other.size; i++) {
            add(other.keys[i]);
        }
    }

    public void addTo(LongArrayList list) {
        for (int i = 0; i < size; i++) {
            list.add(keys[i]);
        }
    }

    /** The number of keys, which counts repeats only among the first few. */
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
            return table[place(key)] != Kind.NO_KEY;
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

    /** False if the table has it already. */
    private boolean enter(long key) {
        if (2 * size >= tableSize) {
            tableSize = 8 * Integer.highestOneBit(size);
            if (table.length < tableSize) {
                table = new long[tableSize];
            } else {
                Arrays.fill(table, 0, tableSize, Kind.NO_KEY);
            }
            for (int i = 0; i < size; i++) {
                table[place(keys[i])] = keys[i];
            }
        }
        int at = place(key);
        boolean absent = table[at] == Kind.NO_KEY;
        table[at] = key;
        return absent;
    }

    /** Where the key is in the table, or else would go. */
    private int place(long key) {
        int at = (int) (HashCommon.mix(key * SCATTER) >>> Integer.SIZE) & (tableSize - 1);
        while (table[at] != key && table[at] != Kind.NO_KEY) {
            at = (at + 1) & (tableSize - 1);
        }
        return at;
    }
}
