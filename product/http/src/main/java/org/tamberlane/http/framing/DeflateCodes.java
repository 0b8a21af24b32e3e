package org.tamberlane.http.framing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** The Huffman codes that a deflate block is written with. Each is stored in the order of sending, above a byte for its length. */
final class DeflateCodes {
    /** Literals, the end of a block, and lengths. */
    static final int SYMBOLS = 286;

    static final int DISTANCES = 30;

    static final DeflateCodes FIXED = new DeflateCodes(
            IntStream.range(0, SYMBOLS + 2)
                    .map(symbol -> symbol < 144 || symbol >= 280 ? 8 : symbol < 256 ? 9 : 7)
                    .toArray(),
            IntStream.generate(() -> 5).limit(DISTANCES).toArray());

    private static final int MOST_BITS = 15;

    final int[] symbols;
    final int[] distances;

    @SuppressWarnings("ArrayRecordComponent")
    private record Tree(long weight, int[] leaves) {}

    private DeflateCodes(int[] symbolBits, int[] distanceBits) {
        symbols = canonical(symbolBits);
        distances = canonical(distanceBits);
    }

    /** The shortest for text with such counts. Any other text can be written with them too. */
    static DeflateCodes fitting(int[] symbolCounts, int[] distanceCounts) {
        return new DeflateCodes(bitsFor(symbolCounts), bitsFor(distanceCounts));
    }

    private static int[] bitsFor(int[] counts) {
        for (long least = 1 + (Arrays.stream(counts).asLongStream().sum() >> MOST_BITS); ; least *= 2) {
            var trees = new PriorityQueue<>(Comparator.comparingLong(Tree::weight));
            for (int symbol = 0; symbol < counts.length; symbol++) {
                trees.add(new Tree(least + counts[symbol], new int[] {symbol}));
            }
            int[] bits = new int[counts.length];
            while (trees.size() > 1) {
                Tree one = trees.remove();
                Tree other = trees.remove();
                int[] leaves = Arrays.copyOf(one.leaves, one.leaves.length + other.leaves.length);
                System.arraycopy(other.leaves, 0, leaves, one.leaves.length, other.leaves.length);
                for (int leaf : leaves) {
                    bits[leaf]++;
                }
                trees.add(new Tree(one.weight + other.weight, leaves));
            }
            if (Arrays.stream(bits).max().orElseThrow() <= MOST_BITS) {
                return bits;
            }
        }
    }

    private static int[] canonical(int[] bits) {
        int[] codes = new int[bits.length];
        for (int length = 1, next = 0; length <= MOST_BITS; length++, next *= 2) {
            for (int symbol = 0; symbol < bits.length; symbol++) {
                if (bits[symbol] == length) {
                    codes[symbol] = Integer.reverse(next++) >>> -length << 8 | length;
                }
            }
        }
        return codes;
    }
}
