package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Words.EACH_BYTE;
import static org.tamberlane.auction.json.Words.HIGH_BITS;

/**
 * A bit for each byte of a buffer that is a quote, a backslash or a control character, so that the end of a string is
 * found without reading it.
 */
final class SpecialBytes {
    private final byte[] buffer;
    private final long[] words;
    final byte[] bits;

    SpecialBytes(byte[] buffer) {
        this.buffer = buffer;
        words = new long[buffer.length / Long.BYTES];
        bits = new byte[words.length + Long.BYTES];
    }

    /** Marks the buffer's first bytes, up to and including the one at {@code last}. */
    void mark(int last) {
        int count = last / Long.BYTES + 1;
        // The compiler turns these two loops into vector instructions, which it does not if they are joined.
        for (int i = 0; i < count; i++) {
            words[i] = bitsOf(Words.whole(buffer, Long.BYTES * i));
        }
        for (int i = 0; i < count; i++) {
            bits[i] = (byte) words[i];
        }
    }

    /** The first special byte at or after this place. There must be one among those marked. */
    static int next(byte[] bits, int from) {
        int at = from;
        long ahead;
        while ((ahead = Words.whole(bits, at >>> 3) >>> (at & 7)) == 0) {
            at = (at & ~7) + Long.SIZE;
        }
        return at + Long.numberOfTrailingZeros(ahead);
    }

    /** The lowest eight bits tell which of the word's bytes are special. */
    private static long bitsOf(long word) {
        long ascii = word & ~HIGH_BITS;
        // Flipping bit 1 puts the quote just above the control characters, so one addition passes all that are higher.
        long aboveQuote = (ascii ^ 2 * EACH_BYTE) + (0x80 - '!') * EACH_BYTE;
        long notBackslash = (ascii ^ '\\' * EACH_BYTE) + 0x7f * EACH_BYTE;
        long special = (~((aboveQuote & notBackslash) | word) & HIGH_BITS) >>> 7;
        special |= special >>> 7;
        special |= special >>> 14;
        return special | special >>> 28;
    }
}
