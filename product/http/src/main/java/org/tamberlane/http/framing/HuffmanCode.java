package org.tamberlane.http.framing;

import java.util.Arrays;

/** One of a deflate block's prefix codes. */
final class HuffmanCode {
    static final int SYMBOL_AT = 6;
    static final int LENGTH_MASK = (1 << SYMBOL_AT) - 1;

    /** Stands for a symbol above any that is valid. */
    private static final int NONE = -1;

    private static final int LONGEST = 15;
    private static final int TABLE_BITS = 10;

    /** By the next bits of input, what {@link #find} returns, or {@link #NONE} for a longer code. */
    private final int[] table = new int[1 << TABLE_BITS];

    private final int[] counts = new int[LONGEST + 1];
    private final int[] firstCodes = new int[LONGEST + 1];
    private final char[][] symbolsByLength = new char[LONGEST + 1][288];

    /** Takes the length of each symbol's code. Returns false if there are more symbols than codes. */
    boolean build(byte[] lengths, int from, int to) {
        Arrays.fill(counts, 0);
        for (int i = from; i < to; i++) {
            symbolsByLength[lengths[i]][counts[lengths[i]]++] = (char) (i - from);
        }
        table[0] = NONE;
        int code = 0;
        for (int length = 1; length <= LONGEST; length++) {
            if (length <= TABLE_BITS) {
                System.arraycopy(table, 0, table, 1 << (length - 1), 1 << (length - 1));
                for (int i = 0; i < counts[length]; i++) {
                    table[Integer.reverse(code + i) >>> -length] = symbolsByLength[length][i] << SYMBOL_AT | length;
                }
            }
            firstCodes[length] = code;
            code = (code + counts[length]) << 1;
        }
        return code <= 2 << LONGEST;
    }

    /** The symbol that these bits start with, above the length of its code, or {@link #NONE}. */
    int find(long bits) {
        int found = table[(int) bits & ((1 << TABLE_BITS) - 1)];
        return found != NONE ? found : findLong(Integer.reverse((int) bits));
    }

    private int findLong(int reversed) {
        for (int length = TABLE_BITS + 1; length <= LONGEST; length++) {
            int index = (reversed >>> -length) - firstCodes[length];
            if (index < counts[length]) {
                return symbolsByLength[length][index] << SYMBOL_AT | length;
            }
        }
        return NONE;
    }
}
