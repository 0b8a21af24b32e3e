package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A model's factors, in millionths, by hashes. A library's map keeps keys and values apart, which costs two cache misses, and has no
 * way to ask for a key's memory ahead. Any thread may read it once it is filled and safely published.
 */
final class FactorTable {
    /** Two words a place: a key, and one more than its factor, which is zero in an empty place. */
    private final long[] words;

    private final int byDefault;
    private int highest;

    /** A third of the places stay empty. */
    FactorTable(int rows, int byDefault) {
        this.byDefault = byDefault;
        highest = byDefault;
        words = new long[2 * (rows + rows / 2 + 1)];
    }

    long heapBytes() {
        return (long) Long.BYTES * words.length;
    }

    void put(long key, int millionths) {
        int at = find(key);
        words[at] = key;
        words[at + 1] = millionths + 1L;
        highest = Math.max(highest, millionths);
    }

    int get(long key) {
        long stored = words[find(key) + 1];
        return stored == 0 ? byDefault : (int) stored - 1;
    }

    /** No key has a higher factor. */
    int highest() {
        return highest;
    }

    /** Reads the memory that {@link #get} will need. Nothing waits for it, so that several cache misses can overlap. */
    long fetch(long key) {
        return words[home(key)];
    }

    /** The key's place, or the empty one where it would be. */
    private int find(long key) {
        int at = home(key);
        while (words[at + 1] != 0 && words[at] != key) {
            at = at + 2 == words.length ? 0 : at + 2;
        }
        return at;
    }

    private int home(long key) {
        return 2 * (int) (((HashCommon.mix(key) >>> Integer.SIZE) * (words.length / 2)) >>> Integer.SIZE);
    }
}
