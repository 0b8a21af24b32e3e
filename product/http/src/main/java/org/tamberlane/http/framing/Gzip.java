package org.tamberlane.http.framing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Compresses in one pass, with codes that are settled beforehand (RFC 1951 and 1952). On a few kilobytes a library spends most of
 * its time on clearing tables and building codes: see journal/gzip.md. For one thread.
 */
final class Gzip {
    static final int WINDOW = 32 * 1024;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, -1};
    private static final int STORED = 0;
    private static final int FIXED_CODES = 1;
    private static final int OWN_CODES = 2;
    private static final int END_OF_BLOCK = 256;
    private static final int LONGEST_MATCH = 256;
    private static final int HASH_BITS = 11;

    // A block's own codes are listed by their lengths, in four bits each and without repeats.
    private static final int LENGTHS_OF_CODES = 16;
    private static final int KINDS_OF_REPEATS = 3;

    private static final int MOST_HEADER_BYTES = 256;

    /** Where four bytes with each hash last stood. */
    private final int[] seenAt = new int[1 << HASH_BITS];

    private final int[] symbolCounts = new int[DeflateCodes.SYMBOLS];
    private final int[] distanceCounts = new int[DeflateCodes.DISTANCES];
    private final CRC32 checksum = new CRC32();
    private int textBytes;
    private byte[] out = {};
    private int earlier;
    private int end;
    private long bits;
    private int bitCount;

    /** Starts with the result that was last taken. */
    byte[] bytes() {
        return out;
    }

    /** A whole file. Returns its length. */
    int compress(byte[] text, int length) {
        start();
        putBlock(text, 0, length, DeflateCodes.FIXED, true);
        return take();
    }

    void start() {
        Arrays.fill(seenAt, 0);
        checksum.reset();
        textBytes = 0;
        makeRoom(HEADER.length);
        System.arraycopy(HEADER, 0, out, 0, HEADER.length);
        end = HEADER.length;
    }

    /** The text before {@code from} must be the end of the file's earlier text. */
    @SuppressWarnings("ReferenceEquality")
    void putBlock(byte[] text, int from, int to, DeflateCodes codes, boolean isLast) {
        makeRoom(2 * (to - from) + MOST_HEADER_BYTES);
        put((codes == DeflateCodes.FIXED ? FIXED_CODES : OWN_CODES) << 1 | (isLast ? 1 : 0), 3);
        if (codes != DeflateCodes.FIXED) {
            putCodes(codes);
        }
        int lastWord = to - Long.BYTES;
        int written = from;
        for (int at = nextMatch(text, Math.max(from, 1), lastWord);
                at <= lastWord;
                at = nextMatch(text, written, lastWord)) {
            putLiterals(text, written, at, codes);
            int matched = commonBytes(text, earlier, at, Math.min(lastWord - at, LONGEST_MATCH - Long.BYTES));
            putMatch(matched, at - earlier, codes);
            written = at + matched;
        }
        putLiterals(text, written, to, codes);
        putCode(codes.symbols[END_OF_BLOCK], 0, 0);
        checksum.update(text, from, to - from);
        textBytes += to - from;
        if (isLast) {
            put(0, -bitCount & 7);
            put(checksum.getValue(), 32);
            put(Integer.toUnsignedLong(textBytes), 32);
        }
    }

    /** Adds an empty block that ends on a byte, so that all the text so far can be read from what is taken next. */
    void sync() {
        makeRoom(MOST_HEADER_BYTES);
        put(STORED << 1, 3);
        put(0, -bitCount & 7);
        put(0xffff_0000L, 32);
    }

    /** Returns how many {@link #bytes} have been made since the last call. */
    int take() {
        int length = end;
        end = 0;
        return length;
    }

    /** Hears that the text has been moved towards the start of its array. */
    void slide(int bytes) {
        Arrays.setAll(seenAt, slot -> Math.max(0, seenAt[slot] - bytes));
    }

    /** For text like that since the last call. */
    DeflateCodes fitCodes() {
        DeflateCodes codes = DeflateCodes.fitting(symbolCounts, distanceCounts);
        Arrays.fill(symbolCounts, 0);
        Arrays.fill(distanceCounts, 0);
        return codes;
    }

    private void makeRoom(int bytes) {
        if (out.length < end + bytes + Long.BYTES) {
            out = Arrays.copyOf(out, end + bytes + bytes / 2 + Long.BYTES);
        }
    }

    private void putCodes(DeflateCodes codes) {
        put(DeflateCodes.SYMBOLS - END_OF_BLOCK - 1, 5);
        put(DeflateCodes.DISTANCES - 1, 5);
        put(KINDS_OF_REPEATS + LENGTHS_OF_CODES - 4, 4);
        for (int kind = 0; kind < KINDS_OF_REPEATS + LENGTHS_OF_CODES; kind++) {
            put(kind < KINDS_OF_REPEATS ? 0 : 4, 3);
        }
        IntStream.concat(Arrays.stream(codes.symbols), Arrays.stream(codes.distances))
                .forEachOrdered(code -> put(Integer.reverse((byte) code) >>> (Integer.SIZE - 4), 4));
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

    private void putLiterals(byte[] text, int from, int to, DeflateCodes codes) {
        for (int at = from; at < to; at++) {
            symbolCounts[text[at] & 0xff]++;
            putCode(codes.symbols[text[at] & 0xff], 0, 0);
        }
    }

    private void putMatch(int length, int distance, DeflateCodes codes) {
        int extraBits = Math.max(0, 29 - Integer.numberOfLeadingZeros(length - 3));
        int symbol = END_OF_BLOCK + 1 + 4 * extraBits + ((length - 3) >>> extraBits);
        symbolCounts[symbol]++;
        putCode(codes.symbols[symbol], length - 3, extraBits);
        extraBits = Math.max(0, 30 - Integer.numberOfLeadingZeros(distance - 1));
        symbol = 2 * extraBits + ((distance - 1) >>> extraBits);
        distanceCounts[symbol]++;
        putCode(codes.distances[symbol], distance - 1, extraBits);
    }

    /** With the lowest bits of a number after it. */
    private void putCode(int code, int number, int extraBits) {
        put(code >>> 8 | (number & ((1 << extraBits) - 1)) << (byte) code, (byte) code + extraBits);
    }

    private void put(long code, int length) {
        long all = bits | code << bitCount;
        int count = bitCount + length;
        WORDS.set(out, end, all);
        end += count >>> 3;
        bits = all >>> (count & ~7);
        bitCount = count & 7;
    }
}
