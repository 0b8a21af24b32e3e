package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;

/**
 * Reads values as exchanges really write them: null or "" is absent, a number may be quoted, a flag may be a boolean,
 * and a lone value is a list of one. A value that still makes no sense is skipped and raises a doubt, and the caller
 * decides whether that matters.
 */
public final class JsonValues {
    /** Stands for a value that is neither true nor false. */
    public static final int OTHER = 2;

    private static final Text ABSENT = new Text();

    // States of a list being read, two bits each in openLists, innermost lowest.
    private static final int IN_ARRAY = 0;
    private static final int BEFORE_LONE_VALUE = 1;
    private static final int AFTER_LONE_VALUE = 2;

    private final JsonCursor cursor = new JsonCursor(Phrasebook.USUAL_BURST);
    private long openLists;
    private boolean doubt;

    public final Effort effort;

    public JsonValues(Effort effort) {
        this.effort = effort;
    }

    /** Returns false if the document does not start as an object, and throws {@link MalformedRequest} if it is broken. */
    public boolean openObject(byte[] bytes, int offset, int length, int sender) {
        openLists = 0;
        doubt = false;
        return cursor.openObject(bytes, offset, length, sender);
    }

    public boolean atScalar() {
        return cursor.shape() == Tape.SCALAR;
    }

    public boolean atObject() {
        return cursor.shape() == Tape.OBJECT;
    }

    public void skip() {
        cursor.skip();
    }

    public void raiseDoubt() {
        doubt = true;
    }

    /** Starts a part of the document whose doubts are its own. Pass the result to {@link #endPart}. */
    public boolean beginPart() {
        boolean outerDoubt = doubt;
        doubt = false;
        return outerDoubt;
    }

    /** Whether everything since {@link #beginPart} made sense. */
    public boolean endPart(boolean outerDoubt) {
        boolean understood = !doubt;
        doubt = outerDoubt;
        return understood;
    }

    /** Enters an object and moves to its first field. Null if it has none, or is no object. */
    public @Nullable Field firstField() {
        if (atObject()) {
            cursor.enter();
            return nextField();
        }
        if (cursor.shape() == Tape.ARRAY) {
            cursor.enter(); // PHP writes an empty object as []
            while (cursor.nextElement()) {
                doubt = true;
                cursor.skip();
            }
        } else if (atScalar()) {
            doubt |= !cursor.scalar().isEmpty();
        } else {
            doubt = true;
            cursor.skip();
        }
        return null;
    }

    /** As {@link #firstField}, for a value such as an {@code ext} that may be anything: it raises no doubt. */
    public @Nullable Field firstFieldIfObject() {
        if (atObject()) {
            return firstField();
        }
        cursor.skip();
        return null;
    }

    public @Nullable Field nextField() {
        effort.spend(1);
        Field field = cursor.nextField();
        while (field != null && cursor.shape() == Tape.NULL) {
            cursor.skip();
            field = cursor.nextField();
        }
        return field;
    }

    /** Starts a list, and moves to its first item if it has one. */
    public boolean firstItem() {
        boolean isArray = cursor.shape() == Tape.ARRAY;
        if (isArray) {
            cursor.enter();
        }
        openLists = openLists << 2 | (isArray ? IN_ARRAY : BEFORE_LONE_VALUE);
        return nextItem();
    }

    public boolean nextItem() {
        effort.spend(2);
        long state = openLists & 3;
        if (state == BEFORE_LONE_VALUE) {
            openLists += AFTER_LONE_VALUE - BEFORE_LONE_VALUE;
            return true;
        }
        while (state == IN_ARRAY && cursor.nextElement()) {
            if (cursor.shape() != Tape.NULL) {
                return true;
            }
            cursor.skip();
        }
        openLists >>>= 2;
        return false;
    }

    /** Empty if absent. Valid until the next read. */
    public Text text() {
        if (atScalar()) {
            Text text = cursor.scalar();
            effort.spend(text.length() / Long.BYTES);
            return text;
        }
        doubt = true;
        cursor.skip();
        return ABSENT;
    }

    /** A flag that makes no sense reads as set, which for every flag we read is the careful choice. */
    public boolean flag() {
        return flagOrOther(0) != 0;
    }

    /** 0 or 1 for a flag, and {@link #OTHER} for anything else that is present. */
    public int flagOrOther(int ifAbsent) {
        int digits = cursor.shortInteger();
        return digits >= 0 ? Math.min(digits, OTHER) : anyFlag(ifAbsent);
    }

    private int anyFlag(int ifAbsent) {
        boolean scalar = atScalar();
        Text text = text();
        if (scalar && text.isEmpty()) {
            return ifAbsent;
        }
        long tenths = text.is("true") ? 10 : text.is("false") ? 0 : number(text, 1, true, -1, -1);
        return tenths == 0 ? 0 : tenths == 10 ? 1 : OTHER;
    }

    /** The value times ten to the power of {@code decimals}, rounded up. */
    public long decimal(int decimals, long ifAbsent) {
        return number(text(), decimals, true, ifAbsent, ifAbsent);
    }

    /** A whole number, rounded down. */
    public int integer(int ifAbsent) {
        int digits = cursor.shortInteger();
        return digits >= 0 ? digits : anyInteger(ifAbsent);
    }

    private int anyInteger(int ifAbsent) {
        return Math.clamp(number(text(), 0, false, ifAbsent, ifAbsent), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** A whole number, rounded up, or 0. */
    public int minimum() {
        return Math.clamp(decimal(0, 0), 0, Integer.MAX_VALUE);
    }

    /** A whole number, rounded down. Exchanges write 0 for no maximum, which reads as the largest int. */
    public int maximum() {
        int maximum = integer(0);
        return maximum > 0 ? maximum : Integer.MAX_VALUE;
    }

    private long number(Text text, int decimals, boolean roundUp, long ifAbsent, long ifUnreadable) {
        if (text.isEmpty()) {
            return ifAbsent;
        }
        long value = Decimals.scaled(text, decimals, roundUp);
        if (value == Decimals.NOT_A_NUMBER) {
            doubt = true;
            return ifUnreadable;
        }
        return value;
    }
}
