package org.tamberlane.http.framing;

import java.util.Arrays;

/**
 * One of a deflate block's prefix codes, as a table from the next bits of input to an entry. An entry has the symbol's
 * value in its upper half, the length of its code in the second byte, and that plus its extra bits in the first.
 */
final class HuffmanCode {
    /** In the table, for a code that is longer than the table is wide, or that the block does not have. */
    static final int NOT_IN_TABLE = 0;

    private static final int LONGEST = 15;

    final int[] table;

    private final int tableBits;
    private final int[] meanings;
    private final int[] counts = new int[LONGEST + 1];
    /** The symbols in order, with room for all of them at each length. */
    private final char[] byLength;

    private int firstLongCode;

    /** @param meanings each symbol's entry, without the length of its code */
    HuffmanCode(int tableBits, int[] meanings) {
        this.tableBits = tableBits;
        this.meanings = meanings;
        table = new int[1 << tableBits];
        byLength = new char[(LONGEST + 1) * meanings.length];
    }

    void clear() {
        Arrays.fill(counts, 0);
    }

    /** Symbols come in rising order. A length of zero leaves the symbol out. */
    void add(int symbol, int length) {
        byLength[length * meanings.length + counts[length]++] = (char) symbol;
    }

    /** Returns false if there are more symbols than their lengths have codes for. */
    boolean build() {
        table[0] = NOT_IN_TABLE;
        int code = 0;
        for (int length = 1; length <= tableBits; length++) {
            System.arraycopy(table, 0, table, 1 << (length - 1), 1 << (length - 1));
            int count = counts[length];
            for (int i = 0; i < count; i++) {
                table[Integer.reverse(code + i) >>> -length] = entry(length, i);
            }
            code = (code + count) << 1;
        }
        firstLongCode = code;
        for (int length = tableBits + 1; length <= LONGEST; length++) {
            code = (code + counts[length]) << 1;
        }
        return code <= 2 << LONGEST;
    }

    /** The entry for bits that are not in the table, or {@link #NOT_IN_TABLE} if they are no code. */
    int search(long bits) {
        int reversed = Integer.reverse((int) bits);
        int first = firstLongCode;
        for (int length = tableBits + 1; length <= LONGEST; length++) {
            int index = (reversed >>> -length) - first;
            if (index >= 0 && index < counts[length]) {
                return entry(length, index);
            }
            first = (first + counts[length]) << 1;
        }
        return NOT_IN_TABLE;
    }

    private int entry(int length, int index) {
        return meanings[byLength[length * meanings.length + index]] + length * 0x101;
    }
}
