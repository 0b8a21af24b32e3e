package org.tamberlane.auction.json;

import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Words;

/**
 * Walks the known fields of one JSON object, and reads values as exchanges really write them: null or "" is absent, a number may be quoted, a flag may be a boolean,
 * and a lone value is a list of one. A value that still makes no sense is skipped and raises a doubt, and the caller
 * decides whether that matters.
 */
public final class JsonValues {
    /** Stands for a value that is neither true nor false. */
    public static final int OTHER = 2;

    /** A document is read in place if its array has this many bytes after it, and otherwise from a copy. */
    public static final int PADDING_BYTES = Sweeps.BLOCK;

    private static final int WHOLE_NUMBER_EFFORT = 6;
    private static final Text ABSENT = new Text();
    private static final int BYTE_ORDER_MARK = 0xBFBBEF;

    // States of a list being read, two bits each in openLists, innermost lowest.
    private static final int IN_ARRAY = 0;
    private static final int BEFORE_LONE_VALUE = 1;
    private static final int AFTER_LONE_VALUE = 2;

    private final Outline outline = new Outline();
    private final Grammar grammar = new Grammar(outline);
    private final Escapes escapes = new Escapes();
    private final Text text = new Text();
    private final Text literal = new Text();
    private byte[] copy = {};

    /** The mark at which the next value starts, or the one that follows the last value. */
    private int at;

    private long openLists;
    private boolean doubt;

    public final Effort effort;

    public JsonValues(Effort effort) {
        this.effort = effort;
    }

    /**
     * Checks the syntax of a whole document, whose bytes must then stay as they are. Returns false if it does not start as
     * an object, and throws {@link MalformedRequest} if it is broken.
     */
    public boolean openObject(byte[] bytes, int offset, int length) {
        return openObject(SweepsTrial.best(), bytes, offset, length);
    }

    boolean openObject(Sweeps sweeps, byte[] bytes, int offset, int length) {
        if (bytes.length - offset - length < PADDING_BYTES) {
            if (copy.length < length + PADDING_BYTES) {
                copy = new byte[2 * Integer.highestOneBit(length + PADDING_BYTES)];
            }
            System.arraycopy(bytes, offset, copy, 0, length);
            return openObject(sweeps, copy, 0, length);
        }
        boolean marked = length >= 3 && Words.part(bytes, offset, 3) == BYTE_ORDER_MARK;
        outline.draw(sweeps, bytes, offset, marked ? offset + 3 : offset, offset + length);
        at = Outline.FIRST;
        openLists = 0;
        doubt = false;
        if (!atObject()) {
            return false;
        }
        grammar.check(sweeps);
        return true;
    }

    /** Strings, numbers and booleans are all scalars, since exchanges send one in place of another. */
    public boolean atScalar() {
        int mark = outline.marks[at];
        return (mark | Sweeps.BRACE_BIT) != '{' && mark != 'n';
    }

    public boolean atObject() {
        return outline.marks[at] == '{';
    }

    private boolean atArray() {
        return outline.marks[at] == '[';
    }

    public void skip() {
        at = after(at, outline.marks[at]);
    }

    private int after(int value, int mark) {
        if (mark == '"') {
            return value + 2;
        }
        return (mark | Sweeps.BRACE_BIT) == '{' ? grammar.afterContainer(value) : grammar.afterLiteral(value);
    }

    /** Of the value ahead, for {@link #returnTo}. */
    public int position() {
        return at;
    }

    public void returnTo(int position) {
        at = position;
    }

    /** The bytes of the document between an earlier position and this one. */
    public int bytesSince(int position) {
        return outline.places[at] - outline.places[position];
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

    /** Enters an object and moves to its first field. {@link Field#NONE} if it has none, or is no object. */
    public int firstField() {
        int mark = outline.marks[at];
        if (mark == '{') {
            return nextField();
        }
        doubt |= atMisshapenObject();
        skip();
        return Field.NONE;
    }

    /** Whether the value ahead, which should be an object, is something else that is not empty. */
    public boolean atMisshapenObject() {
        int mark = outline.marks[at];
        // PHP writes an empty object as [].
        return mark == '['
                ? outline.marks[at + 1] != ']'
                : mark != '{' && (mark != '"' || outline.places[at] + 1 != outline.places[at + 1]);
    }

    /** As {@link #firstField}, for a value such as an {@code ext} that may be anything. Only an object in a list or a string raises a doubt. */
    public int firstFieldIfObject() {
        if (atObject()) {
            return nextField();
        }
        doubt |= atArray()
                ? outline.marks[at + 1] == '{'
                : outline.marks[at] == '"' && outline.bytes[outline.places[at] + 1] == '{';
        skip();
        return Field.NONE;
    }

    /** Moves to the value of the next known field, which the caller must then read or skip, or leaves the object. */
    public int nextField() {
        effort.spend(1);
        byte[] marks = outline.marks;
        int[] places = outline.places;
        int mark = at;
        // A field is a brace or a comma, two quotes, a colon and a value.
        while (marks[mark + 1] == '"') {
            int from = places[mark + 1] + 1;
            int to = places[mark + 2];
            int field = FieldNames.find(outline.bytes, from, to - from);
            if (field == Field.NONE && outline.escapesLetters) {
                Text name = escapes.decode(outline.bytes, from, to, text);
                field = FieldNames.find(name.bytes(), 0, name.length());
            }
            mark += 4;
            int first = marks[mark];
            if (field != Field.NONE && first != 'n') {
                at = mark;
                return field;
            }
            mark = after(mark, first);
        }
        at = marks[mark] == '{' ? mark + 2 : mark + 1;
        return Field.NONE;
    }

    /** Starts a list, and moves to its first item if it has one. */
    public boolean firstItem() {
        openLists = openLists << 2 | (atArray() ? IN_ARRAY : BEFORE_LONE_VALUE);
        return nextItem();
    }

    public boolean nextItem() {
        effort.spend(2);
        long state = openLists & 3;
        if (state == IN_ARRAY) {
            byte[] marks = outline.marks;
            // An item follows a bracket or a comma.
            while (marks[at++] != ']') {
                if (marks[at] == 'n') {
                    skip();
                } else if (marks[at] != ']') {
                    return true;
                }
            }
        } else if (state == BEFORE_LONE_VALUE) {
            openLists += AFTER_LONE_VALUE - BEFORE_LONE_VALUE;
            return true;
        }
        openLists >>>= 2;
        return false;
    }

    /** As {@link #scalar}, but a whole number is its digits, since some libraries write the id 7 as 7.0. */
    public Text text() {
        int first = outline.marks[at];
        Text value = scalar();
        return first >= '0' && first <= '9' && Decimals.hasPointOrExponent(value) ? whole(value) : value;
    }

    private Text whole(Text number) {
        effort.spend(WHOLE_NUMBER_EFFORT);
        String digits = Decimals.digitsIfWhole(number);
        return digits == null ? number : text.copy(digits);
    }

    /** A string without its quotes and escapes, or another scalar as written. Empty if absent. Valid until the next read. */
    Text scalar() {
        int start = at;
        int[] places = outline.places;
        if (outline.marks[start] != '"') {
            boolean scalar = atScalar();
            doubt |= !scalar;
            skip();
            effort.spend(scalar ? (at - start) / Long.BYTES : 0);
            return scalar ? literal.view(outline.marks, start, at - start) : ABSENT;
        }
        at = start + 2;
        int from = places[start] + 1;
        int to = places[start + 1];
        if (outline.hasBackslash(from, to)) {
            escapes.decode(outline.bytes, from, to, text);
        } else {
            text.view(outline.bytes, from, to - from);
        }
        effort.spend(text.length() >>> 3);
        return text;
    }

    /** Consumes the value if it is a whole number of one to seven digits. Otherwise it returns -1. */
    private int shortInteger() {
        long word = Words.whole(outline.marks, at);
        int digits = Words.leadingDigits(word);
        int next = (byte) (word >>> (Byte.SIZE * digits));
        if ((digits & 7) == 0 || next == '.' || (next | 0x20) == 'e') {
            return -1;
        }
        at += digits;
        return (int) Words.decimal(word, digits);
    }

    /** A flag that makes no sense reads as set, which for every flag we read is the careful choice. */
    public boolean flag() {
        return flagOrOther(0) != 0;
    }

    /** 0 or 1 for a flag, and {@link #OTHER} for anything else that is present. */
    public int flagOrOther(int ifAbsent) {
        int digits = shortInteger();
        return digits >= 0 ? Math.min(digits, OTHER) : anyFlag(ifAbsent);
    }

    private int anyFlag(int ifAbsent) {
        boolean scalar = atScalar();
        Text value = scalar();
        if (scalar && value.isEmpty()) {
            return ifAbsent;
        }
        long tenths = value.is("true") ? 10 : value.is("false") ? 0 : number(value, 1, true, -1, -1);
        return tenths == 0 ? 0 : tenths == 10 ? 1 : OTHER;
    }

    /** The value times ten to the power of {@code decimals}, rounded up. */
    public long decimal(int decimals, long ifAbsent) {
        return number(scalar(), decimals, true, ifAbsent, ifAbsent);
    }

    /** A whole number, rounded down. */
    public int integer(int ifAbsent) {
        int digits = shortInteger();
        return digits >= 0 ? digits : anyInteger(ifAbsent);
    }

    private int anyInteger(int ifAbsent) {
        return Math.clamp(number(scalar(), 0, false, ifAbsent, ifAbsent), Integer.MIN_VALUE, Integer.MAX_VALUE);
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
