package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** Finds a {@link Field} from the bytes of its name. */
final class FieldTable {
    private static final int INDEX_BITS = 10;
    private static final int SIZE = 1 << INDEX_BITS;
    private static final int MAX_NAME_BYTES = 15;

    private static final Field[] FIELDS = Field.values();
    /** An open-addressed table of ordinals plus one. Bytes keep it to a few lines of the processor's cache. */
    private static final byte[] TABLE = new byte[SIZE];
    /** Two words for each ordinal: the name's first eight bytes, then the rest under its length. */
    private static final long[] NAMES = new long[2 * FIELDS.length];

    static {
        for (int ordinal = 0; ordinal < FIELDS.length; ordinal++) {
            byte[] name = FIELDS[ordinal].jsonName().getBytes(UTF_8);
            long head = head(name, 0, name.length);
            int index = home(head);
            while (TABLE[index] != 0) {
                index = (index + 1) % SIZE;
            }
            TABLE[index] = (byte) (ordinal + 1);
            NAMES[2 * ordinal] = head;
            NAMES[2 * ordinal + 1] = tail(name, 0, name.length);
        }
    }

    private FieldTable() {}

    static @Nullable Field find(byte[] bytes, int offset, int length) {
        if (length == 0 || length > MAX_NAME_BYTES) {
            return null;
        }
        long head = head(bytes, offset, length);
        for (int index = home(head); TABLE[index] != 0; index = (index + 1) & (SIZE - 1)) {
            int ordinal = Byte.toUnsignedInt(TABLE[index]) - 1;
            if (NAMES[2 * ordinal] == head && NAMES[2 * ordinal + 1] == tail(bytes, offset, length)) {
                return FIELDS[ordinal];
            }
        }
        return null;
    }

    private static long head(byte[] bytes, int offset, int length) {
        return Words.part(bytes, offset, Math.min(length, Long.BYTES));
    }

    private static long tail(byte[] bytes, int offset, int length) {
        long rest = length > Long.BYTES ? Words.part(bytes, offset + Long.BYTES, length - Long.BYTES) : 0;
        return (long) length << (Long.SIZE - Byte.SIZE) | rest;
    }

    private static int home(long head) {
        return (int) ((head * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - INDEX_BITS));
    }
}
