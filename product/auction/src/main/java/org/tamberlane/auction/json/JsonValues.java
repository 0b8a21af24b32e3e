package org.tamberlane.auction.json;

import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Padding;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;
import org.tamberlane.auction.text.Words;

/**
 * Reads JSON as exchanges really write it: null or "" is absent, a number may be quoted, a flag may be a boolean, and a
 * lone value is a list of one.
 */
public final class JsonValues extends Values {

    /** A document is read in place if its array has this many bytes after it, and otherwise from a copy. */
    public static final int PADDING_BYTES = Padding.BYTES;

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
    private final Padding padding = new Padding();

    /** The mark at which the next value starts, or the one that follows the last value. */
    private int at;

    private long openLists;

    public JsonValues(Effort effort) {
        super(effort);
    }

    @Override
    public void open(byte[] bytes, int offset, int length) {
        if (!openObject(bytes, offset, length)) {
            throw new MalformedRequest("the body is not a JSON object");
        }
    }

    /**
     * Checks the syntax of a whole document, whose bytes must then stay as they are. Returns false if it does not start as
     * an object, and throws {@link MalformedRequest} if it is broken.
     */
    public boolean openObject(byte[] bytes, int offset, int length) {
        return openObject(SweepsTrial.best(), bytes, offset, length);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean openObject(Sweeps sweeps, byte[] source, int from, int length) {
        byte[] bytes = padding.around(source, from, length);
        int offset = bytes == source ? from : 0;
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

    @Override
    public boolean atScalar() {
        int mark = outline.marks[at];
        return (mark | Sweeps.BRACE_BIT) != '{' && mark != 'n';
    }

    @Override
    public boolean atObject() {
        return outline.marks[at] == '{';
    }

    private boolean atArray() {
        return outline.marks[at] == '[';
    }

    @Override
    public void skip() {
        at = after(at, outline.marks[at]);
    }

    private int after(int value, int mark) {
        if (mark == '"') {
            return value + 2;
        }
        return (mark | Sweeps.BRACE_BIT) == '{' ? grammar.afterContainer(value) : grammar.afterLiteral(value);
    }

    @Override
    public int position() {
        return at;
    }

    @Override
    public void returnTo(int position) {
        at = position;
    }

    @Override
    public int bytesSince(int position) {
        return outline.place(at) - outline.place(position);
    }

    @Override
    public int firstField() {
        int mark = outline.marks[at];
        if (mark == '{') {
            return nextField();
        }
        doubt |= atMisshapenObject();
        skip();
        return Field.NONE;
    }

    @Override
    public boolean atMisshapenObject() {
        int mark = outline.marks[at];
        // PHP writes an empty object as [].
        return mark == '['
                ? outline.marks[at + 1] != ']'
                : mark != '{' && (mark != '"' || outline.place(at) + 1 != outline.place(at + 1));
    }

    @Override
    public int firstFieldIfObject() {
        if (atObject()) {
            return nextField();
        }
        doubt |= atHiddenObject();
        skip();
        return Field.NONE;
    }

    @Override
    public boolean atHiddenObject() {
        int mark = outline.marks[at];
        if (mark != '[' && mark != '"') {
            return false;
        }
        int from = outline.place(at);
        Text value = text.view(outline.bytes, from, outline.place(after(at, mark) - 1) - from);
        int brace = value.find('{', 0);
        // A macro that was left unfilled has no colon.
        return brace < value.length() && value.find(':', brace) < value.length();
    }

    @Override
    public int nextField() {
        effort.spend(1);
        byte[] marks = outline.marks;
        int mark = at;
        // A field is a brace or a comma, two quotes, a colon and a value.
        while (marks[mark + 1] == '"') {
            int first = marks[mark + 4];
            int field = FieldNames.find(outline.bytes, outline.place(mark + 1) + 1);
            if (field == Field.NONE && outline.escapesLetters) {
                field = escapedField(mark + 1);
            }
            if (field != Field.NONE && first != 'n') {
                at = mark + 4;
                return field;
            }
            mark = after(mark + 4, first);
        }
        at = marks[mark] == '{' ? mark + 2 : mark + 1;
        return Field.NONE;
    }

    private int escapedField(int quote) {
        escapes.decode(outline.bytes, outline.place(quote) + 1, outline.place(quote + 1), text);
        return FieldNames.findDecoded(text.bytes(), text.length());
    }

    @Override
    public boolean firstItem() {
        openLists = openLists << 2 | (atArray() ? IN_ARRAY : BEFORE_LONE_VALUE);
        return nextItem();
    }

    @Override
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
    @Override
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

        if (outline.marks[start] != '"') {
            boolean scalar = atScalar();
            doubt |= !scalar;
            skip();
            effort.spend(scalar ? (at - start) / Long.BYTES : 0);
            return scalar ? literal.view(outline.marks, start, at - start) : ABSENT;
        }
        at = start + 2;
        int from = outline.place(start) + 1;
        int to = outline.place(start + 1);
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

    @Override
    public int flagOrOther(int ifAbsent) {
        int digits = shortInteger();
        return digits >= 0 ? Math.min(digits, OTHER) : anyFlag(ifAbsent);
    }

    private int anyFlag(int ifAbsent) {
        int ifEmpty = atScalar() ? ifAbsent : OTHER;
        return flagOf(scalar(), ifEmpty);
    }

    @Override
    public long decimal(int decimals, long ifAbsent) {
        return number(scalar(), decimals, true, ifAbsent, ifAbsent);
    }

    @Override
    public int integer(int ifAbsent) {
        int digits = shortInteger();
        return digits >= 0 ? digits : anyInteger(ifAbsent);
    }

    private int anyInteger(int ifAbsent) {
        return Math.clamp(number(scalar(), 0, false, ifAbsent, ifAbsent), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
