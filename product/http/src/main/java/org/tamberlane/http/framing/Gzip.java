package org.tamberlane.http.framing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Compresses one thread's answers, as one deflate block with the fixed codes (RFC 1951 and 1952). On a few kilobytes a
 * library spends most of its time on clearing tables and building codes: see journal/gzip.md.
 */
final class Gzip {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, -1};
    private static final int LAST_BLOCK_WITH_FIXED_CODES = 0b011;
    private static final int END_OF_BLOCK = 256;
    private static final int LONGEST_MATCH = 256;
    private static final int WINDOW = 32 * 1024;
    private static final int HASH_BITS = 11;

    /** Each is a code, above a byte for its length. */
    private static final int[] LITERALS =
            IntStream.rangeClosed(0, END_OF_BLOCK).map(Gzip::fixedCode).toArray();

    private static final int[] LENGTHS = IntStream.rangeClosed(0, LONGEST_MATCH)
            .map(length -> lengthCode(Math.max(3, length)))
            .toArray();

    /** Where four bytes with each hash last stood. */
    private final int[] seenAt = new int[1 << HASH_BITS];

    private final CRC32 checksum = new CRC32();
    private byte[] out = {};
    private int earlier;
    private int end;
    private long bits;
    private int bitCount;

    /** Starts with the last call's result. */
    byte[] bytes() {
        return out;
    }

    /** Returns the result's length. */
    int compress(byte[] text, int length) {
        if (out.length < length + length / 8 + 64) {
            out = new byte[2 * length + 64];
        }
        System.arraycopy(HEADER, 0, out, 0, HEADER.length);
        end = HEADER.length;
        put(LAST_BLOCK_WITH_FIXED_CODES, 3);
        int lastWord = length - Long.BYTES;
        int written = 0;
        Arrays.fill(seenAt, 0);
        for (int at = nextMatch(text, 1, lastWord); at <= lastWord; at = nextMatch(text, written, lastWord)) {
            putLiterals(text, written, at);
            int matched = commonBytes(text, earlier, at, Math.min(lastWord - at, LONGEST_MATCH - Long.BYTES));
            putMatch(matched, at - earlier);
            written = at + matched;
        }
        putLiterals(text, written, length);
        put(LITERALS[END_OF_BLOCK] >>> 8, (byte) LITERALS[END_OF_BLOCK]);
        put(0, -bitCount & 7);
        checksum.reset();
        checksum.update(text, 0, length);
        put(checksum.getValue(), 32);
        put(length, 32);
        return end;
    }

    /** Finds the next four bytes that stood {@link #earlier} too, or passes {@code last}. */
    private int nextMatch(byte[] text, int at, int last) {
        for (; at <= last; at++) {
            int next = (int) INTS.get(text, at);
            int slot = (next * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
            int seen = seenAt[slot];
            seenAt[slot] = at;
            if ((int) INTS.get(text, seen) == next && at - seen <= WINDOW) {
                earlier = seen;
                break;
            }
        }
        return at;
    }

    /** Compares whole words, of which the last starts at most {@code lastOffset} bytes on. */
    private static int commonBytes(byte[] text, int one, int other, int lastOffset) {
        int count = 0;
        for (; count <= lastOffset; count += Long.BYTES) {
            long difference = (long) WORDS.get(text, one + count) ^ (long) WORDS.get(text, other + count);
            if (difference != 0) {
                return count + Long.numberOfTrailingZeros(difference) / 8;
            }
        }
        return count;
    }

    private void putLiterals(byte[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            int code = LITERALS[text[at] & 0xff];
            put(code >>> 8, (byte) code);
        }
    }

    private void putMatch(int length, int distance) {
        put(LENGTHS[length] >>> 8, (byte) LENGTHS[length]);
        int extraBits = Math.max(0, 30 - Integer.numberOfLeadingZeros(distance - 1));
        int symbol = 2 * extraBits + ((distance - 1) >>> extraBits);
        put(
                Integer.reverse(symbol) >>> (Integer.SIZE - 5) | ((distance - 1) & ((1 << extraBits) - 1)) << 5,
                5 + extraBits);
    }

    private void put(long code, int length) {
        long all = bits | code << bitCount;
        int count = bitCount + length;
        WORDS.set(out, end, all);
        end += count >>> 3;
        bits = all >>> (count & ~7);
        bitCount = count & 7;
    }

    private static int fixedCode(int symbol) {
        int length = symbol < 144 || symbol >= 280 ? 8 : symbol < 256 ? 9 : 7;
        int code = symbol < 144 ? symbol + 48 : symbol < 256 ? symbol + 256 : symbol < 280 ? symbol - 256 : symbol - 88;
        return Integer.reverse(code) >>> -length << 8 | length;
    }

    private static int lengthCode(int length) {
        int extraBits = Math.max(0, 29 - Integer.numberOfLeadingZeros(length - 3));
        int code = fixedCode(257 + 4 * extraBits + ((length - 3) >>> extraBits));
        return code + (((length - 3) & ((1 << extraBits) - 1)) << (byte) code << 8) + extraBits;
    }
}
