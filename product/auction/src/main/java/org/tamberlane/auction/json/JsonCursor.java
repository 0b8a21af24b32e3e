package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;

/**
 * Walks one JSON document in its own bytes. It stands before a value, which the caller must consume with {@link #enter},
 * {@link #scalar} or {@link #skip}. Opening a document checks the syntax of all of it, and throws
 * {@link MalformedRequest} if it is not JSON. The encoding inside strings is not checked: a Latin-1 user agent is no
 * reason to refuse a request.
 */
final class JsonCursor {
    static final int MAX_DEPTH = Outline.MAX_DEPTH;

    /** Strings, numbers and booleans are all scalars, since exchanges send one in place of another. */
    enum Shape {
        OBJECT,
        ARRAY,
        SCALAR,
        NULL
    }

    private static final int BYTE_ORDER_MARK = 0xBFBBEF;

    private final Outline outline = new Outline();
    private final Text text = new Text();
    private final Escapes escapes = new Escapes();
    private byte[] bytes = {};
    private int end;

    /** At a value, or after one at the comma or bracket that follows it, or at the bracket just entered. */
    private int position;

    private int nextBracket;
    private int nextEscape;
    private int nextEscapePosition;

    void open(byte[] document, int offset, int length) {
        bytes = document;
        end = offset + length;
        boolean marked = length >= 3 && Words.part(document, offset, 3) == BYTE_ORDER_MARK;
        int start = marked ? offset + 3 : offset;
        outline.scan(document, offset, start, end);
        position = afterSpace(start);
        nextBracket = 0;
        nextEscape = 0;
        nextEscapePosition = outline.escapePosition(0);
    }

    Shape shape() {
        int first = bytes[position];
        return first == '{' ? Shape.OBJECT : first == '[' ? Shape.ARRAY : first == 'n' ? Shape.NULL : Shape.SCALAR;
    }

    /** Steps into an object or array. */
    void enter() {
        nextBracket++;
    }

    /** Moves to the value of the next known field, or leaves the object and returns null. */
    @Nullable
    Field nextField() {
        while (nextElement()) {
            int colon = outline.nextDelimiter(position);
            int from = position + 1;
            int to = beforeSpace(colon) - 1;
            Field field = hasEscape(from, to) ? findEscaped(from, to) : FieldTable.find(bytes, from, to - from);
            position = afterSpace(colon + 1);
            if (field != null) {
                return field;
            }
            skip();
        }
        return null;
    }

    /** Moves to the next element, or leaves the array and returns false. */
    boolean nextElement() {
        int at = position;
        if (!isCloser(bytes[at])) {
            at = afterSpace(at + 1);
            if (!isCloser(bytes[at])) {
                position = at;
                return true;
            }
        }
        nextBracket++;
        position = outline.nextDelimiter(at + 1);
        return false;
    }

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next call. */
    Text scalar() {
        int first = position;
        position = outline.nextDelimiter(first);
        int quotes = bytes[first] == '"' ? 1 : 0;
        int from = first + quotes;
        int to = beforeSpace(position) - quotes;
        return hasEscape(from, to) ? escapes.decode(bytes, from, to, text) : text.view(bytes, from, to - from);
    }

    void skip() {
        int last = position;
        if ((bytes[last] | 0x20) == '{') {
            int closer = outline.closerOf(nextBracket);
            nextBracket = closer + 1;
            last = outline.bracketPosition(closer);
        }
        position = outline.nextDelimiter(last + 1);
    }

    /** Checks that nothing follows the document. */
    void close() {
        if (position != end) {
            throw outline.malformedAt(position);
        }
    }

    private static boolean isCloser(int b) {
        return (b | 0x20) == '}';
    }

    private boolean hasEscape(int from, int to) {
        if (nextEscapePosition >= to) {
            return false;
        }
        while (nextEscapePosition < from) {
            nextEscapePosition = outline.escapePosition(++nextEscape);
        }
        return nextEscapePosition < to;
    }

    private @Nullable Field findEscaped(int from, int to) {
        Text name = escapes.decode(bytes, from, to, text);
        return FieldTable.find(name.bytes(), name.offset(), name.length());
    }

    private int afterSpace(int from) {
        int at = from;
        while (bytes[at] <= ' ') {
            at++;
        }
        return at;
    }

    private int beforeSpace(int to) {
        int at = to;
        while (bytes[at - 1] <= ' ') {
            at--;
        }
        return at;
    }
}
