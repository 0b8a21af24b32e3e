package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Sets of slots. A <em>bitmap</em> has a bit for each, and lacks those past its end. A <em>sparse</em> set has only the
 * words of a bitmap that are not zero, each after its number.
 */
public final class Slots {
    private Slots() {}

    public static boolean has(long[] bitmap, int slot) {
        int word = slot >>> 6;
        return word < bitmap.length && (bitmap[word] >>> slot & 1) != 0;
    }

    /** Adds to a sparse set that holds no higher slot. */
    static void append(LongArrayList sparse, int slot) {
        if (sparse.isEmpty() || sparse.getLong(sparse.size() - 2) != slot >>> 6) {
            sparse.add(slot >>> 6);
            sparse.add(0);
        }
        sparse.elements()[sparse.size() - 1] |= 1L << slot;
    }

    /** Takes a sparse set out of a bitmap, but for the slots in the bitmap {@code spared}. */
    static void remove(long[] bitmap, long[] sparse, long[] spared) {
        for (int at = 0; at < sparse.length && sparse[at] < bitmap.length; at += 2) {
            int word = (int) sparse[at];
            bitmap[word] &= ~sparse[at + 1] | (word < spared.length ? spared[word] : 0);
        }
    }
}
