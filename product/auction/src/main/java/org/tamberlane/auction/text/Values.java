package org.tamberlane.auction.text;

/**
 * Walks the known fields of one request, in any format. A value that makes no sense is skipped and raises a doubt, and the
 * caller decides whether that matters. Fields go by the numbers in {@code Field}.
 */
public abstract class Values {
    /** Stands for a value that is neither true nor false. */
    public static final int OTHER = 2;

    public final Effort effort;
    protected boolean doubt;

    protected Values(Effort effort) {
        this.effort = effort;
    }

    /** Checks a whole document, whose bytes must then stay as they are. It throws {@link MalformedRequest} if that is broken. */
    public abstract void open(byte[] bytes, int offset, int length);

    /** As {@link #open}, for a reader of nothing but {@code ext.bid_feedback}. The other fields cost no effort. */
    public void openFeedback(byte[] bytes, int offset, int length) {
        open(bytes, offset, length);
    }

    /** Strings, numbers and booleans are all scalars, since exchanges send one in place of another. */
    public abstract boolean atScalar();

    public abstract boolean atObject();

    /** Whether the value ahead, which should be an object, is something else that is not empty. */
    public abstract boolean atMisshapenObject();

    /** Whether the value ahead is a list or a string with an object in it. */
    public abstract boolean atHiddenObject();

    public abstract void skip();

    /** Of the value ahead, for {@link #returnTo}. */
    public abstract int position();

    public abstract void returnTo(int position);

    /** The length of the object at that position, which has just been passed. */
    public abstract int bytesSince(int position);

    /** Enters an object and moves to its first field. {@code Field.NONE} if it has none, or is no object. */
    public abstract int firstField();

    /** As {@link #firstField}, for a value such as an {@code ext} that may be anything. Only an object in a list or a string raises a doubt. */
    public abstract int firstFieldIfObject();

    /** Moves to the value of the next known field, which the caller must then read or skip, or leaves the object. */
    public abstract int nextField();

    /** Starts a list, and moves to its first item if it has one. */
    public abstract boolean firstItem();

    public abstract boolean nextItem();

    /** Empty if absent. Valid until the next read. */
    public abstract Text text();

    /** 0 or 1 for a flag, and {@link #OTHER} for anything else that is present. */
    public abstract int flagOrOther(int ifAbsent);

    /** The value times ten to the power of {@code decimals}, rounded up. */
    public abstract long decimal(int decimals, long ifAbsent);

    /** A whole number, rounded down. */
    public abstract int integer(int ifAbsent);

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

    /** A flag that makes no sense reads as set, which for every flag we read is the careful choice. */
    public boolean flag() {
        return flagOrOther(0) != 0;
    }

    /** A code or an id. A fraction or a number below zero raises a doubt. */
    public long natural(long ifAbsent) {
        int position = position();
        long millionths = decimal(6, 0);
        doubt |= millionths < 0 || millionths % 1_000_000 != 0;
        returnTo(position);
        return decimal(0, ifAbsent);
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

    protected long number(Text text, int decimals, boolean roundUp, long ifAbsent, long ifUnreadable) {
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

    protected int flagOf(Text value, int ifAbsent) {
        if (value.isEmpty()) {
            return ifAbsent;
        }
        long tenths = value.is("true") ? 10 : value.is("false") ? 0 : number(value, 1, true, -1, -1);
        return tenths == 0 ? 0 : tenths == 10 ? 1 : OTHER;
    }
}
