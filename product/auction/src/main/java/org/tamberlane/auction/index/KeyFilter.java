package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.List;

/**
 * A Bloom filter over the keys that have a posting list. Most of an imp's keys have none, and it says so in one memory
 * access where the hash tables take four. Immutable.
 */
final class KeyFilter {
    static final KeyFilter EMPTY = new KeyFilter(new long[1], 0);

    private static final int MAX_KEYS_PER_WORD = 8;

    private final long[] words;
    /** Keys that have lost their list are still in it, and still count. */
    private final int keyCount;

    private KeyFilter(long[] words, int keyCount) {
        this.words = words;
        this.keyCount = keyCount;
    }

    boolean mayContain(long key) {
        long bits = bits(key);
        return (words[word(key)] & bits) == bits;
    }

    /** This filter with some more keys, or, if that would overfill it, a new one of {@code allKeys}, which has them. */
    KeyFilter with(LongCollection newKeys, List<? extends LongCollection> allKeys) {
        if (newKeys.isEmpty()) {
            return this;
        }
        if (keyCount + newKeys.size() <= words.length * MAX_KEYS_PER_WORD) {
            return new KeyFilter(words.clone(), keyCount + newKeys.size()).mark(newKeys);
        }
        int count = allKeys.stream().mapToInt(LongCollection::size).sum();
        var rebuilt = new KeyFilter(new long[HashCommon.nextPowerOfTwo(1 + count / (MAX_KEYS_PER_WORD - 1))], count);
        allKeys.forEach(rebuilt::mark);
        return rebuilt;
    }

    private KeyFilter mark(LongCollection keys) {
        keys.forEach((long key) -> words[word(key)] |= bits(key));
        return this;
    }

    private int word(long key) {
        return (int) key & (words.length - 1);
    }

    /** Keys are hashes already, and a shift takes only the low six bits of its distance. */
    private static long bits(long key) {
        return 1L << (key >>> 58) | 1L << (key >>> 52) | 1L << (key >>> 46);
    }
}
