package org.tamberlane.auction.text;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Reads eight bytes at a time, the first in the lowest bits. */
public final class Words {
    public static final long EACH_BYTE = 0x0101010101010101L;
    public static final long HIGH_BITS = EACH_BYTE << 7;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private Words() {}

    public static long whole(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    public static void put(byte[] bytes, int at, long word) {
        LONGS.set(bytes, at, word);
    }

    /** Zero unless the word has this character. Otherwise its lowest bit lies in the first byte that is it. */
    public static long firstOf(long word, char ascii) {
        return ((word ^ ascii * EACH_BYTE) - EACH_BYTE) & ~word & HIGH_BITS;
    }

    /** The high bit of each byte that is from {@code first} to {@code last}. */
    public static long between(long word, char first, char last) {
        long ascii = word & ~HIGH_BITS;
        return (ascii + (0x80 - first) * EACH_BYTE) & ~(ascii + (0x7f - last) * EACH_BYTE) & ~word & HIGH_BITS;
    }

    /** With its ASCII capitals in lower case. */
    public static long lowerCase(long word) {
        return word | between(word, 'A', 'Z') >>> 2;
    }

    /** The number that its first {@code count} bytes spell, which are from one to eight ASCII digits. */
    public static long decimal(long word, int count) {
        long digits = (word & 0x0f * EACH_BYTE) << (Long.SIZE - Byte.SIZE * count);
        long pairs = (digits * (10 << 8 | 1)) >>> 8 & 0x00FF00FF00FF00FFL;
        long fours = (pairs * (100 << 16 | 1)) >>> 16 & 0x0000FFFF0000FFFFL;
        return (fours * (10_000L << 32 | 1)) >>> 32;
    }

    /** How many of its first bytes are ASCII digits. */
    public static int leadingDigits(long word) {
        long values = word ^ '0' * EACH_BYTE;
        return Long.numberOfTrailingZeros((values + (0x80 - 10) * EACH_BYTE | values) & HIGH_BITS) >>> 3;
    }

    /** From one to eight bytes, padded with zeros. */
    public static long part(byte[] bytes, int at, int count) {
        if (at + Long.BYTES <= bytes.length) {
            return whole(bytes, at) & -1L >>> (Long.SIZE - Byte.SIZE * count);
        }
        long word = 0;
        for (int i = 0; i < count; i++) {
            word |= (bytes[at + i] & 0xffL) << (Byte.SIZE * i);
        }
        return word;
    }
}
