package org.tamberlane.http.framing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * Decodes deflate (RFC 1951) a block at a time, so that its caller can bound the work. The libraries can't be stopped
 * between blocks: see journal/gzip.md.
 */
final class Inflater {
    /** A match is copied in whole words, and before the limit is checked. */
    static final int SLACK_BYTES = 512;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // With these, two literals and a match fit into the 57 bits of one look at the input.
    private static final int LITERAL_BITS = 10;
    private static final int DISTANCE_BITS = 8;
    private static final int LENGTH_CODE_BITS = 7;

    private static final int END_OF_BLOCK = 1;
    private static final int SHORTEST_MATCH = 3;
    private static final int[] LENGTH_CODE_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};

    /** A literal's entry is negative. A symbol that must not occur has the value zero. */
    private static final int[] LITERALS_AND_LENGTHS =
            IntStream.range(0, 288).map(Inflater::literalOrLength).toArray();

    private static final int[] DISTANCES =
            IntStream.range(0, 32).map(Inflater::distance).toArray();
    private static final int[] CODE_LENGTHS =
            IntStream.range(0, 19).map(symbol -> symbol << 16).toArray();

    private static final HuffmanCode FIXED_LITERALS = new HuffmanCode(LITERAL_BITS, LITERALS_AND_LENGTHS);
    private static final HuffmanCode FIXED_DISTANCES = new HuffmanCode(DISTANCE_BITS, DISTANCES);

    static {
        for (int symbol = 0; symbol < LITERALS_AND_LENGTHS.length; symbol++) {
            FIXED_LITERALS.add(symbol, symbol < 144 || symbol >= 280 ? 8 : symbol < 256 ? 9 : 7);
        }
        for (int symbol = 0; symbol < DISTANCES.length; symbol++) {
            FIXED_DISTANCES.add(symbol, 5);
        }
        FIXED_LITERALS.build();
        FIXED_DISTANCES.build();
    }

    private final HuffmanCode blockLiterals = new HuffmanCode(LITERAL_BITS, LITERALS_AND_LENGTHS);
    private final HuffmanCode blockDistances = new HuffmanCode(DISTANCE_BITS, DISTANCES);
    private final HuffmanCode codeLengths = new HuffmanCode(LENGTH_CODE_BITS, CODE_LENGTHS);

    private byte[] input = {};
    private int bit;
    private int endBit;
    private byte[] output = {};
    private int outputStart;
    private int outputEnd;
    private int outputLimit;

    /** Starts a stream. The input has eight more bytes after {@code to}, and the output its slack after the limit. */
    void start(byte[] input, int from, int to, byte[] output, int at, int limit) {
        this.input = input;
        this.output = output;
        bit = 8 * from;
        endBit = 8 * to;
        outputStart = outputEnd = at;
        outputLimit = limit;
    }

    int inputEnd() {
        return (bit + 7) >>> 3;
    }

    int outputEnd() {
        return outputEnd;
    }

    /** Returns whether another block follows. */
    boolean inflateBlock() throws RefusedException {
        int header = take(3);
        switch (header >>> 1) {
            case 0 -> copyStored();
            case 1 -> decode(FIXED_LITERALS, FIXED_DISTANCES);
            case 2 -> {
                readCodes();
                decode(blockLiterals, blockDistances);
            }
            default -> require(false);
        }
        require(bit <= endBit);
        return (header & 1) == 0;
    }

    private void copyStored() throws RefusedException {
        bit = 8 * inputEnd();
        int length = take(16);
        require((take(16) ^ length) == 0xffff && bit + 8 * length <= endBit);
        requireRoom(outputEnd + length);
        System.arraycopy(input, inputEnd(), output, outputEnd, length);
        bit += 8 * length;
        outputEnd += length;
    }

    private void readCodes() throws RefusedException {
        int literalCount = take(5) + 257;
        int count = literalCount + take(5) + 1;
        readCodeOfLengths(take(4) + 4);
        blockLiterals.clear();
        blockDistances.clear();
        int[] table = codeLengths.table;
        int at = bit;
        int length = -1;
        int symbol = 0;
        while (symbol < count) {
            long bits = peek(at);
            int entry = table[(int) bits & (table.length - 1)];
            require(entry != HuffmanCode.NOT_IN_TABLE);
            int value = entry >>> 16;
            at += (byte) entry;
            if (value < 16) {
                length = value;
                addSymbol(symbol++, length, literalCount);
            } else if (value == 16) {
                int end = symbol + 3 + ((int) (bits >>> entry) & 3);
                require(length >= 0 && end <= count);
                while (symbol < end) {
                    addSymbol(symbol++, length, literalCount);
                }
                at += 2;
            } else {
                int extraBits = 4 * value - 65; // Runs of unused symbols: 3 bits for 17, and 7 for 18.
                symbol += 2 * extraBits - 3 + ((int) (bits >>> entry) & ((1 << extraBits) - 1));
                at += extraBits;
                length = 0;
            }
        }
        bit = at;
        require(symbol == count && blockLiterals.build() && blockDistances.build());
    }

    private void readCodeOfLengths(int count) throws RefusedException {
        long given = peek(bit);
        bit += 3 * count;
        long bySymbol = 0;
        for (int i = 0; i < count; i++) {
            bySymbol |= (given >>> (3 * i) & 7) << (3 * LENGTH_CODE_ORDER[i]);
        }
        codeLengths.clear();
        for (int symbol = 0; symbol < CODE_LENGTHS.length; symbol++) {
            codeLengths.add(symbol, (int) (bySymbol >>> (3 * symbol)) & 7);
        }
        require(codeLengths.build());
    }

    private void addSymbol(int symbol, int length, int literalCount) {
        if (symbol < literalCount) {
            blockLiterals.add(symbol, length);
        } else {
            blockDistances.add(symbol - literalCount, length);
        }
    }

    /** Each look-up waits for the one before, so the next entry is fetched before the input is looked at again. */
    private void decode(HuffmanCode literals, HuffmanCode distances) throws RefusedException {
        int[] table = literals.table;
        int mask = table.length - 1;
        byte[] out = output;
        int end = outputEnd;
        int at = bit;
        long bits = peek(at);
        int entry = table[(int) bits & mask];
        while (true) {
            if (entry < 0) {
                out[end++] = (byte) (entry >> 16);
                at += (byte) entry;
                bits >>>= entry;
                entry = table[(int) bits & mask];
                if (entry < 0) {
                    out[end++] = (byte) (entry >> 16);
                    at += (byte) entry;
                    bits >>>= entry;
                    entry = table[(int) bits & mask];
                    if (entry < 0) {
                        requireRoom(end);
                        out[end++] = (byte) (entry >> 16);
                        at += (byte) entry;
                        entry = table[(int) (bits >>> entry) & mask];
                        bits = peek(at);
                        continue;
                    }
                }
            }
            requireRoom(end);
            if (entry < SHORTEST_MATCH << 16) {
                if (entry >>> 16 == END_OF_BLOCK) {
                    break;
                }
                bits = peek(at);
                entry = literals.search(bits);
                require(entry >> 16 != 0);
                if (entry < 0) {
                    out[end++] = (byte) (entry >> 16);
                    at += (byte) entry;
                    bits = peek(at);
                    entry = table[(int) bits & mask];
                }
                continue;
            }
            int length = valueOf(entry, bits);
            at += (byte) entry;
            bits >>>= entry;
            int[] distanceTable = distances.table;
            entry = distanceTable[(int) bits & (distanceTable.length - 1)];
            if (entry == HuffmanCode.NOT_IN_TABLE) {
                bits = peek(at);
                entry = distances.search(bits);
            }
            int distance = valueOf(entry, bits);
            at += (byte) entry;
            bits = peek(at);
            entry = table[(int) bits & mask];
            int from = end - distance;
            require(from >= outputStart);
            if (length <= 32 && distance >= length) {
                long a = (long) WORDS.get(out, from);
                long b = (long) WORDS.get(out, from + 8);
                long c = (long) WORDS.get(out, from + 16);
                long d = (long) WORDS.get(out, from + 24);
                WORDS.set(out, end, a);
                WORDS.set(out, end + 8, b);
                WORDS.set(out, end + 16, c);
                WORDS.set(out, end + 24, d);
            } else {
                copyMatch(out, from, end, length);
            }
            end += length;
        }
        bit = at + (byte) entry;
        outputEnd = end;
    }

    private static void copyMatch(byte[] out, int from, int at, int length) throws RefusedException {
        require(from < at);
        for (int end = at + length; at < end; ) {
            int step = Math.min(at - from, end - at);
            System.arraycopy(out, from, out, at, step);
            at += step;
        }
    }

    private static int valueOf(int entry, long bits) {
        return (entry >>> 16) + (int) ((bits & ((1L << entry) - 1)) >>> (entry >> 8));
    }

    /** At least 57 bits. */
    private long peek(int at) throws RefusedException {
        require(at <= endBit);
        return (long) WORDS.get(input, at >>> 3) >>> (at & 7);
    }

    private int take(int bitCount) throws RefusedException {
        int value = (int) peek(bit) & ((1 << bitCount) - 1);
        bit += bitCount;
        return value;
    }

    private void requireRoom(int end) throws RefusedException {
        if (end > outputLimit) {
            throw new RefusedException(Refusal.BODY_TOO_LARGE);
        }
    }

    static void require(boolean valid) throws RefusedException {
        if (!valid) {
            throw new RefusedException(Refusal.CORRUPT_GZIP);
        }
    }

    private static int literalOrLength(int symbol) {
        if (symbol <= 256) {
            return symbol < 256 ? Integer.MIN_VALUE | symbol << 16 : END_OF_BLOCK << 16;
        }
        if (symbol >= 285) {
            return symbol == 285 ? 258 << 16 : 0;
        }
        int index = symbol - 257;
        int extraBits = Math.max(0, index / 4 - 1);
        return (SHORTEST_MATCH + ((index - 4 * extraBits) << extraBits)) << 16 | extraBits;
    }

    private static int distance(int symbol) {
        int extraBits = Math.max(0, symbol / 2 - 1);
        return symbol >= 30 ? 0 : (1 + ((symbol - 2 * extraBits) << extraBits)) << 16 | extraBits;
    }
}
