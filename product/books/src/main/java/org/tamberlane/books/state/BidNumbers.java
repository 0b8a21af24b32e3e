package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.tamberlane.books.snapshot.Page;

/**
 * A set of unsigned ints that lie close together. While it fills it is one plain bitmap, so a look-up waits for memory
 * once. It is compressed for good when that saves memory and it is told to, or when its numbers are too far apart.
 */
abstract class BidNumbers extends Page {
    private static final int WORD_SHIFT = 6;
    private static final int WORDS_PER_CONTAINER = 1_024;

    /** The plain bitmap may span so many words, and this many more for each number in it. */
    private static final int FREE_WORDS = 64;

    private static final int WORDS_PER_NUMBER = 8;

    private long[] words = LongArrays.EMPTY_ARRAY;
    private int firstWord;
    private int added;
    private @Nullable RoaringBitmap compressed;

    final boolean contains(int number) {
        int place = (number >>> WORD_SHIFT) - firstWord;
        if (place >= 0 && place < words.length) {
            return (words[place] & (1L << number)) != 0;
        }
        return compressed != null && compressed.contains(number);
    }

    /** Reads the word that has a number, without a branch on its value. See {@link Lookahead}. */
    final long touch(int number) {
        int place = (number >>> WORD_SHIFT) - firstWord;
        return place >= 0 && place < words.length ? words[place] : 0;
    }

    /** Returns false if it was there already. */
    final boolean add(int number) {
        beforeChange();
        int word = number >>> WORD_SHIFT;
        if (compressed == null && (word < firstWord || word - firstWord >= words.length)) {
            spanWord(word);
        }
        if (compressed != null) {
            return compressed.checkedAdd(number);
        }
        long before = words[word - firstWord];
        words[word - firstWord] = before | (1L << number);
        added++;
        return (before & (1L << number)) == 0;
    }

    /** Returns false if it was not there. */
    final boolean remove(int number) {
        beforeChange();
        if (compressed != null) {
            return compressed.checkedRemove(number);
        }
        boolean had = contains(number);
        if (had) {
            words[(number >>> WORD_SHIFT) - firstWord] &= ~(1L << number);
        }
        return had;
    }

    final void compressIfSparse() {
        if (isSparse(added, words.length)) {
            compress();
        }
    }

    /** Fills an empty set. */
    final void load(RoaringBitmap numbers) {
        int first = numbers.isEmpty() ? 0 : numbers.first() >>> WORD_SHIFT;
        if (numbers.isEmpty() || isSparse(numbers.getLongCardinality(), (numbers.last() >>> WORD_SHIFT) - first + 1L)) {
            compressed = numbers;
        } else {
            firstWord = first;
            added = numbers.getCardinality();
            words = BitSetUtil.toLongArray(RoaringBitmap.addOffset(numbers, -((long) first << WORD_SHIFT)));
        }
    }

    /** A compressed number takes up to two bytes, so a thread's losses of one minute could grow tenfold. */
    private static boolean isSparse(long numbers, long words) {
        return Short.BYTES * numbers < Long.BYTES * words;
    }

    private void compress() {
        beforeChange();
        compressed = toBitmap();
        words = LongArrays.EMPTY_ARRAY;
    }

    /** It is the set's own once that is compressed. */
    final RoaringBitmap toBitmap() {
        if (compressed != null) {
            return compressed;
        }
        var bitmap = new RoaringBitmap();
        long[] part = new long[WORDS_PER_CONTAINER];
        for (int done = 0; done < words.length; ) {
            int at = (firstWord + done) % WORDS_PER_CONTAINER;
            int length = Math.min(WORDS_PER_CONTAINER - at, words.length - done);
            Arrays.fill(part, 0);
            System.arraycopy(words, done, part, at, length);
            RoaringBitmap one = BitSetUtil.bitmapOf(part);
            if (!one.isEmpty()) {
                bitmap.append(
                        (char) ((firstWord + done) / WORDS_PER_CONTAINER),
                        one.getContainerPointer().getContainer());
            }
            done += length;
        }
        return bitmap;
    }

    private void spanWord(int word) {
        firstWord = words.length == 0 ? word : firstWord;
        int from = Math.min(firstWord, word);
        int to = Math.max(firstWord + words.length, word + 1);
        if (to - from > FREE_WORDS + (long) WORDS_PER_NUMBER * added) {
            compress();
            return;
        }
        int spare = 4 + words.length / 2;
        from = word < firstWord ? Math.max(0, from - spare) : from;
        long[] wider = new long[to - from + (word < firstWord ? 0 : spare)];
        System.arraycopy(words, 0, wider, firstWord - from, words.length);
        words = wider;
        firstWord = from;
    }
}
