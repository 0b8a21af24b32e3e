package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A filter on a second targeting list, such as the segments of a campaign that is filed under properties. The campaign's
 * side is a word of up to four short hashes of that list's keys, and this object is the request's side: a bitmap in which the
 * hashes of all its keys are marked.
 */
final class Fingerprints {
    static final int PER_WORD = 4;

    /** The word that passes every request. */
    static final long ANY = 0;

    private static final int BITS = 12;
    private static final int MASK = (1 << BITS) - 1;

    private final long[] marked = new long[(1 << BITS) / Long.SIZE];

    /** The word for at most {@link #PER_WORD} keys. */
    static long of(long[] keys, int from, int count) {
        long word = 0;
        for (int i = 0; i < PER_WORD; i++) {
            word = word << BITS | (keys[from + i % count] & MASK);
        }
        return word;
    }

    /** Forgets the keys marked before. */
    void mark(LongArrayList keys) {
        Arrays.fill(marked, 0);
        for (int i = 0; i < keys.size(); i++) {
            int hash = (int) keys.getLong(i) & MASK;
            marked[hash / Long.SIZE] |= 1L << hash;
        }
    }

    boolean anyMarked(long word) {
        long found = 0;
        for (int i = 0; i < PER_WORD; i++) {
            int hash = (int) (word >>> (i * BITS)) & MASK;
            found |= marked[hash / Long.SIZE] >>> hash;
        }
        return (found & 1) != 0;
    }
}
