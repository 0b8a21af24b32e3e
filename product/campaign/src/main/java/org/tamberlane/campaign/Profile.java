package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * The layout of what a store keeps of one user: an entry of two words for each counted win, and for each list that has the user.
 *
 * <pre>
 * head: 52 bits of key, a cap's or a list's | 12 bits of hours for which it is kept, or 0 for a list
 * tail: 42 bits of wall time, the win's or the upload's | 22 bits that tell the wins of one millisecond apart
 * </pre>
 */
public final class Profile {
    public static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** A profile this long may have lost entries, so it passes no rule. No person gets near it. */
    public static final int MOST_ENTRIES = 4_096;

    private static final int HOURS_MASK = (1 << 12) - 1;
    private static final int SERIAL_BITS = 22;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Profile() {}

    public static long keyOf(String name) {
        return key(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits() << 2);
    }

    public static long head(long key, int keptHours) {
        return key | keptHours;
    }

    public static long tail(long wallMillis, int serial) {
        return wallMillis << SERIAL_BITS | (serial & ((1 << SERIAL_BITS) - 1));
    }

    public static long key(long head) {
        return head & ~HOURS_MASK;
    }

    public static int keptHours(long head) {
        return (int) head & HOURS_MASK;
    }

    public static long wallMillis(long tail) {
        return tail >>> SERIAL_BITS;
    }

    public static int serial(long tail) {
        return (int) tail & ((1 << SERIAL_BITS) - 1);
    }

    public static long headAt(byte[] profile, int offset) {
        return (long) WORDS.get(profile, offset);
    }

    public static long tailAt(byte[] profile, int offset) {
        return (long) WORDS.get(profile, offset + Long.BYTES);
    }
}
