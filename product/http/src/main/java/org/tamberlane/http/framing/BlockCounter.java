package org.tamberlane.http.framing;

import static org.tamberlane.http.framing.HuffmanCode.LENGTH_MASK;
import static org.tamberlane.http.framing.HuffmanCode.SYMBOL_AT;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Counts the deflate blocks of a gzip member (RFC 1951 and 1952), without inflating them. A block of twelve bytes can cost
 * as much as hundreds of symbols, and libdeflate can't be stopped between blocks. See journal/gzip.md.
 */
final class BlockCounter {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int TRAILER_BYTES = 8;
    private static final int HAS_HEADER_CHECKSUM = 2;
    private static final int HAS_EXTRA = 4;
    private static final int HAS_NAME_OR_COMMENT = 8 | 16;
    private static final int END_OF_BLOCK = 256;
    private static final int[] LENGTH_CODE_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};

    private final HuffmanCode literals = new HuffmanCode();
    private final HuffmanCode distances = new HuffmanCode();
    private final HuffmanCode codeLengths = new HuffmanCode();
    private final byte[] lengths = new byte[288 + 32];

    private byte[] input = {};
    private long bit;
    private long endBit;
    private int bytesLeft;

    /** Refuses the member at {@code from} as soon as it has too many blocks, or is sure to make too many bytes. */
    int count(byte[] bytes, int from, int to, int mostBlocks, int mostBytes) throws RefusedException {
        input = bytes;
        bit = 8L * from;
        endBit = 8L * (to - TRAILER_BYTES);
        bytesLeft = mostBytes;
        skipHeader();
        for (int blocks = 1; blocks <= mostBlocks; blocks++) {
            boolean last = take(1) == 1;
            switch (take(2)) {
                case 0 -> skipStored();
                case 1 -> skipFixed();
                case 2 -> skipDynamic();
                default -> require(false);
            }
            if (last) {
                return blocks;
            }
        }
        throw new RefusedException(Refusal.TOO_MANY_BLOCKS);
    }

    private void skipHeader() throws RefusedException {
        int flags = input[(int) (bit / 8) + 3];
        bit += 80;
        int extraBytes = (flags & HAS_EXTRA) == 0 ? 0 : take(16);
        bit += 8L * extraBytes;
        for (int texts = Integer.bitCount(flags & HAS_NAME_OR_COMMENT); texts > 0; ) {
            texts -= take(8) == 0 ? 1 : 0;
        }
        bit += (flags & HAS_HEADER_CHECKSUM) == 0 ? 0 : 16;
    }

    private void skipStored() throws RefusedException {
        bit += -bit & 7;
        int length = take(16);
        bit += 16 + 8L * length;
    }

    private void skipFixed() throws RefusedException {
        Arrays.fill(lengths, 0, 288, (byte) 8);
        Arrays.fill(lengths, 144, 256, (byte) 9);
        Arrays.fill(lengths, 256, 280, (byte) 7);
        Arrays.fill(lengths, 288, lengths.length, (byte) 5);
        skipSymbols(288, lengths.length);
    }

    private void skipDynamic() throws RefusedException {
        int literalCount = 257 + take(5);
        int count = literalCount + 1 + take(5);
        int given = 4 + take(4);
        for (int i = 0; i < LENGTH_CODE_ORDER.length; i++) {
            lengths[LENGTH_CODE_ORDER[i]] = (byte) (i < given ? take(3) : 0);
        }
        require(codeLengths.build(lengths, 0, LENGTH_CODE_ORDER.length));
        for (int at = 0; at < count; ) {
            int symbol = take(codeLengths, LENGTH_CODE_ORDER.length);
            int run = symbol < 16 ? 1 : symbol < 18 ? 3 + take(symbol - 14) : 11 + take(7);
            require(at + run <= count && (symbol != 16 || at > 0));
            Arrays.fill(lengths, at, at + run, symbol < 16 ? (byte) symbol : symbol == 16 ? lengths[at - 1] : 0);
            at += run;
        }
        skipSymbols(literalCount, count);
    }

    private void skipSymbols(int literalCount, int count) throws RefusedException {
        require(literals.build(lengths, 0, literalCount) && distances.build(lengths, literalCount, count));
        do {
            skipLiterals();
        } while (skipSymbol());
    }

    /** Goes on while the next three symbols are literals, which one look at the input holds. */
    private void skipLiterals() throws RefusedException {
        long at = bit;
        for (; bytesLeft > 0; bytesLeft -= 3) {
            long bits = peek(at);
            int first = literals.find(bits);
            int second = literals.find(bits >>> first);
            int third = literals.find(bits >>> first >>> second);
            if ((first | second | third) >>> SYMBOL_AT >= END_OF_BLOCK) {
                break;
            }
            at += (first + second + third) & LENGTH_MASK;
        }
        bit = at;
    }

    /** Returns false at the end of the block. */
    private boolean skipSymbol() throws RefusedException {
        int symbol = take(literals, 286);
        if (symbol > END_OF_BLOCK) { // A match, whose length and distance each have extra bits.
            int extraBits = symbol == 285 ? 0 : Math.max(0, (symbol - 261) / 4);
            bit += extraBits;
            int distance = take(distances, 30);
            bit += Math.max(0, distance / 2 - 1);
            bytesLeft -= symbol == 285 ? 258 : 3 << extraBits;
        } else if (symbol < END_OF_BLOCK) {
            bytesLeft--;
        }
        if (bytesLeft < 0) {
            throw new RefusedException(Refusal.BODY_TOO_LARGE);
        }
        return symbol != END_OF_BLOCK;
    }

    private int take(HuffmanCode code, int symbolCount) throws RefusedException {
        int found = code.find(peek(bit));
        require(found >>> SYMBOL_AT < symbolCount);
        bit += found & LENGTH_MASK;
        return found >>> SYMBOL_AT;
    }

    private int take(int bitCount) throws RefusedException {
        int value = (int) peek(bit) & ((1 << bitCount) - 1);
        bit += bitCount;
        return value;
    }

    private long peek(long at) throws RefusedException {
        require(at < endBit);
        return (long) WORDS.get(input, (int) (at >>> 3)) >>> (at & 7);
    }

    private static void require(boolean valid) throws RefusedException {
        if (!valid) {
            throw new RefusedException(Refusal.CORRUPT_GZIP);
        }
    }
}
