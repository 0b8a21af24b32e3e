package org.tamberlane.auction.json;

/**
 * Says which of 64 bytes are quotes, commas, digits and so on, with a bit for each byte and the first byte lowest. It
 * transposes the bytes into eight bit planes, on which a test of all 64 takes a few ANDs and no branch.
 */
final class ByteClasses {
    static final int BLOCK_BYTES = Long.SIZE;

    /** Bytes are transposed this many at a time: enough for the compiler's vector loop, and few enough to stay cached. */
    private static final int CHUNK_BYTES = 4096;

    long quotes;
    long backslashes;
    long controls;
    long spaces;
    long colons;
    long commas;
    long openers;
    long closers;
    long digits;
    long zeros;
    long points;

    /** For each eight bytes of the chunk, a word whose byte {@code n} has their bits {@code n}. */
    private final long[] bitsByPlane = new long[CHUNK_BYTES / Long.BYTES];

    /** Classifies the block at {@code at}, which must follow the one before. Bytes past the end count as spaces. */
    void read(byte[] bytes, int start, int at, int end) {
        int inChunk = (at - start) & (CHUNK_BYTES - 1);
        if (inChunk == 0) {
            transposeChunk(bytes, at, Math.min(end - at, CHUNK_BYTES));
        }
        transposeBlock(inChunk >>> 3);
    }

    private void transposeChunk(byte[] bytes, int from, int length) {
        long[] out = bitsByPlane;
        int words = length >>> 3;
        for (int i = 0; i < words; i++) {
            out[i] = transposeBits(Words.whole(bytes, from + Long.BYTES * i));
        }
        if (length < CHUNK_BYTES) {
            long last = 0;
            long padding = ' ' * Words.EACH_BYTE;
            int rest = length & 7;
            if (rest > 0) {
                last = Words.part(bytes, from + length - rest, rest);
            }
            out[words] = transposeBits(last | padding << Byte.SIZE * rest);
            for (int i = words + 1; (i & 7) != 0; i++) {
                out[i] = transposeBits(padding);
            }
        }
    }

    /** Transposes a matrix of 8 by 8 bits. */
    private static long transposeBits(long word) {
        long moved = (word ^ word >>> 7) & 0x00AA00AA00AA00AAL;
        long pairs = word ^ moved ^ moved << 7;
        moved = (pairs ^ pairs >>> 14) & 0x0000CCCC0000CCCCL;
        long fours = pairs ^ moved ^ moved << 14;
        moved = (fours ^ fours >>> 28) & 0x00000000F0F0F0F0L;
        return fours ^ moved ^ moved << 28;
    }

    /** Transposes a matrix of 8 by 8 bytes, by swapping its quarters, then theirs, then theirs. */
    private void transposeBlock(int first) {
        long[] in = bitsByPlane;
        long b7 = in[first + 7];
        long b0 = in[first];
        long b1 = in[first + 1];
        long b2 = in[first + 2];
        long b3 = in[first + 3];
        long b4 = in[first + 4];
        long b5 = in[first + 5];
        long b6 = in[first + 6];
        long moved;
        moved = (b0 >>> 32 ^ b4) & 0xFFFFFFFFL;
        b0 ^= moved << 32;
        b4 ^= moved;
        moved = (b1 >>> 32 ^ b5) & 0xFFFFFFFFL;
        b1 ^= moved << 32;
        b5 ^= moved;
        moved = (b2 >>> 32 ^ b6) & 0xFFFFFFFFL;
        b2 ^= moved << 32;
        b6 ^= moved;
        moved = (b3 >>> 32 ^ b7) & 0xFFFFFFFFL;
        b3 ^= moved << 32;
        b7 ^= moved;
        moved = (b0 >>> 16 ^ b2) & 0x0000FFFF0000FFFFL;
        b0 ^= moved << 16;
        b2 ^= moved;
        moved = (b1 >>> 16 ^ b3) & 0x0000FFFF0000FFFFL;
        b1 ^= moved << 16;
        b3 ^= moved;
        moved = (b4 >>> 16 ^ b6) & 0x0000FFFF0000FFFFL;
        b4 ^= moved << 16;
        b6 ^= moved;
        moved = (b5 >>> 16 ^ b7) & 0x0000FFFF0000FFFFL;
        b5 ^= moved << 16;
        b7 ^= moved;
        moved = (b0 >>> 8 ^ b1) & 0x00FF00FF00FF00FFL;
        b0 ^= moved << 8;
        b1 ^= moved;
        moved = (b2 >>> 8 ^ b3) & 0x00FF00FF00FF00FFL;
        b2 ^= moved << 8;
        b3 ^= moved;
        moved = (b4 >>> 8 ^ b5) & 0x00FF00FF00FF00FFL;
        b4 ^= moved << 8;
        b5 ^= moved;
        moved = (b6 >>> 8 ^ b7) & 0x00FF00FF00FF00FFL;
        b6 ^= moved << 8;
        b7 ^= moved;
        long below40 = ~(b7 | b6);
        long row2 = below40 & b5 & ~b4;
        long row3 = below40 & b5 & b4;
        long rows5And7 = ~b7 & b6 & b4;
        long columns0To3 = ~(b3 | b2);
        long columns8ToB = b3 & ~b2;
        long columnsCToF = b3 & b2;
        long ends0 = ~(b1 | b0);
        long ends1 = ~b1 & b0;
        long ends2 = b1 & ~b0;
        controls = below40 & ~b5;
        quotes = row2 & columns0To3 & ends2;
        backslashes = rows5And7 & ~b5 & columnsCToF & ends0;
        spaces = (row2 & columns0To3 & ends0) | (controls & ~b4 & b3 & (ends1 | (ends2 & ~b2)));
        colons = row3 & columns8ToB & ends2;
        commas = row2 & columnsCToF & ends0;
        openers = rows5And7 & columns8ToB & b1 & b0;
        closers = rows5And7 & columnsCToF & ends1;
        digits = row3 & ~(b3 & (b2 | b1));
        zeros = row3 & columns0To3 & ends0;
        points = row2 & columnsCToF & ends2;
    }
}
