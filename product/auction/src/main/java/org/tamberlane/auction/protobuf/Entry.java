package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.json.Field;

/**
 * One word of a {@link Tape}. Its low bits are its <em>head</em>, which is the same for all values of a member.
 *
 * <pre>
 * length: 21 bits | place: 21 | member: 9 | is an item: 1 | kind: 3 | field: 9
 * </pre>
 */
final class Entry {
    /** Follows a message's fields. */
    static final int END = 0;

    // The place of these is how many entries they take, with all that they hold.
    static final int MESSAGE = 1;
    static final int LIST = 2;

    // The place of these is where their bytes start in the body.
    static final int INT = 3;
    static final int DOUBLE = 4;
    static final int TEXT = 5;

    static final int HEAD_BITS = 22;
    static final int MEMBERS = 1 << 9;
    static final int MOST_BYTES = (1 << 21) - 1;

    private static final int KIND_SHIFT = 9;
    private static final int KIND_MASK = 7 << KIND_SHIFT;
    private static final int ITEM = 1 << 12;
    private static final int MEMBER_SHIFT = 13;
    private static final int PLACE_SHIFT = HEAD_BITS;
    private static final int LENGTH_SHIFT = 43;

    private Entry() {}

    static int head(int member, boolean isItem, int kind, int field) {
        return member << MEMBER_SHIFT | (isItem ? ITEM : 0) | kind << KIND_SHIFT | (field - Field.NONE);
    }

    /** The head of the list that holds such items. */
    static int listOf(int head) {
        return (head & ~(ITEM | KIND_MASK)) | LIST << KIND_SHIFT;
    }

    static long of(int head, int place, int length) {
        return head | (long) place << PLACE_SHIFT | (long) length << LENGTH_SHIFT;
    }

    /** {@link Field#NONE} for an end. */
    static int field(long entry) {
        return ((int) entry & ((1 << KIND_SHIFT) - 1)) + Field.NONE;
    }

    static boolean is(int kind, long entry) {
        return ((int) entry & KIND_MASK) == kind << KIND_SHIFT;
    }

    static boolean isItem(long entry) {
        return (entry & ITEM) != 0;
    }

    static int member(long entry) {
        return (int) entry >>> MEMBER_SHIFT & (MEMBERS - 1);
    }

    static int place(long entry) {
        return (int) (entry >>> PLACE_SHIFT) & MOST_BYTES;
    }

    /** In bytes. */
    static int length(long entry) {
        return (int) (entry >>> LENGTH_SHIFT);
    }

    /** How many entries the value takes. */
    static int span(long entry) {
        return is(MESSAGE, entry) || is(LIST, entry) ? place(entry) : 1;
    }
}
