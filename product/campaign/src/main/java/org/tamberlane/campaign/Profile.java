package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * The layout of what a store keeps of one user: an entry of two words for each counted win, for each list that has the user,
 * and for an erasure.
 *
 * <pre>
 * head: 52 bits of key, a cap's or a list's | 1 bit: earlier wins were dropped | 11 bits of hours for which a win is kept, or 0
 * tail: 42 bits of wall time, the win's or the upload's | 22 bits that tell the wins of one millisecond apart
 * </pre>
 *
 * A win that is filed under several ids comes with a <em>link</em> to each of the others. That is kept as a win is, under no cap's key.
 */
public final class Profile {
    public static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** A profile this long may have lost entries without a trace, so it passes no rule. */
    public static final int MOST_ENTRIES = 4_096;

    /** The head of an erasure. It hides the older entries of the id's other spellings. */
    public static final long ERASED = keyOf(" erased");

    /** A bidder whose clock is no further ahead of the books dates its bids by that clock. */
    public static final long MOST_CLOCK_LEAD_MILLIS = 1_500;

    private static final int DROPPED_BIT = 1 << 11;
    private static final int HOURS_MASK = DROPPED_BIT - 1;
    private static final int SERIAL_BITS = 22;
    private static final int BELOW_KEY = DROPPED_BIT | HOURS_MASK;
    private static final int LINK_MARK = (1 << SERIAL_BITS) - 1 - BELOW_KEY;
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
        return head & ~BELOW_KEY;
    }

    /** The head of a win that also stands for an unknown number of earlier ones. */
    public static long afterDroppedWins(long head) {
        return head | DROPPED_BIT;
    }

    public static boolean followsDroppedWins(long head) {
        return (head & DROPPED_BIT) != 0;
    }

    /** It has the bits of the other id's hash that the {@link #key} in its head lacks. */
    public static long tailOfLink(long wallMillis, long other) {
        return tail(wallMillis, LINK_MARK | (int) other);
    }

    /** Zero if it is no link. One win in a thousand looks like a link to a user who does not exist. */
    public static long linkedUser(long head, long tail) {
        return keptHours(head) > 0 && (tail & LINK_MARK) == LINK_MARK ? key(head) | (tail & BELOW_KEY) : 0;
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
