package org.tamberlane.auction.json;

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
