package org.tamberlane.auction.index;

/** A set of ordinals that gives them back in order. A second bitmap says which words of the first hold any. */
final class Marks {
    static final int NONE = Integer.MAX_VALUE;

    private long[] words = {};
    private long[] usedWords = {};

    /** No word of {@link #usedWords} before this one holds anything. */
    private int first;

    /** Empties it, and makes room for the ordinals under a limit. */
    void reset(int limit) {
        if (limit > words.length * Long.SIZE) {
            words = new long[Math.ceilDiv(limit, Long.SIZE)];
            usedWords = new long[Math.ceilDiv(words.length, Long.SIZE)];
        }
        for (int i = first; i < usedWords.length; i++) {
            for (long used = usedWords[i]; used != 0; used &= used - 1) {
                words[i << 6 | Long.numberOfTrailingZeros(used)] = 0;
            }
            usedWords[i] = 0;
        }
        first = usedWords.length;
    }

    void add(int ordinal) {
        words[ordinal >>> 6] |= 1L << ordinal;
        usedWords[ordinal >>> 12] |= 1L << (ordinal >>> 6);
        first = Math.min(first, ordinal >>> 12);
    }

    /** The lowest, or {@link #NONE}. */
    int lowest() {
        for (; first < usedWords.length; first++) {
            if (usedWords[first] != 0) {
                int word = first << 6 | Long.numberOfTrailingZeros(usedWords[first]);
                return word << 6 | Long.numberOfTrailingZeros(words[word]);
            }
        }
        return NONE;
    }

    void remove(int ordinal) {
        long rest = words[ordinal >>> 6] & ~(1L << ordinal);
        words[ordinal >>> 6] = rest;
        usedWords[ordinal >>> 12] &= ~((rest == 0 ? 1L : 0L) << (ordinal >>> 6));
    }
}
