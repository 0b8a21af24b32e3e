package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * A filter on a second targeting list, such as the segments of a campaign that is filed under properties. The campaign's
 * side is a word of up to four short hashes of that list's keys, and this object is the imp's side: a table in which the
 * hashes of all its keys are marked.
 */
final class Fingerprints {
    private static final int PER_WORD = 4;
    private static final int BITS = 12;
    private static final int MASK = (1 << BITS) - 1;

    /** Always marked, so a word of these passes every imp. */
    private static final int ANY = 0;

    private final byte[] marked = new byte[1 << BITS];
    private final IntArrayList toUnmark = new IntArrayList();

    Fingerprints() {
        marked[ANY] = 1;
    }

    /** The word for the first of these lists that is short enough. */
    static long of(List<long[]> lists) {
        for (long[] keys : lists) {
            if (keys.length <= PER_WORD) {
                long word = 0;
                for (int i = 0; i < PER_WORD; i++) {
                    word = word << BITS | (keys[i % keys.length] & MASK);
                }
                return word;
            }
        }
        return ANY;
    }

    void clear() {
        for (int i = 0; i < toUnmark.size(); i++) {
            marked[toUnmark.getInt(i)] = 0;
        }
        toUnmark.clear();
    }

    void mark(long key) {
        int hash = (int) key & MASK;
        if (marked[hash] == 0) {
            marked[hash] = 1;
            toUnmark.add(hash);
        }
    }

    boolean anyMarked(long word) {
        return (marked[(int) word & MASK]
                        | marked[(int) (word >>> BITS) & MASK]
                        | marked[(int) (word >>> (2 * BITS)) & MASK]
                        | marked[(int) (word >>> (3 * BITS)) & MASK])
                != 0;
    }
}
