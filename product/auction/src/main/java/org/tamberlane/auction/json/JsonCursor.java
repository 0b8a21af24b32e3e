package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.Words.EACH_BYTE;
import static org.tamberlane.auction.json.Words.HIGH_BITS;

import org.jspecify.annotations.Nullable;

/**
 * Walks one JSON document in its own bytes. It stands before a value, which the caller must consume with {@link #enter},
 * {@link #scalar} or {@link #skip}, and throws {@link MalformedRequest} at the first thing that is not JSON. It checks
 * the syntax of everything, skipped parts included, but not the encoding inside strings: a Latin-1 user agent is no
 * reason to refuse a request.
 */
final class JsonCursor {
    static final int MAX_DEPTH = 64;

    /** Strings, numbers and booleans are all scalars, since exchanges send one in place of another. */
    enum Shape {
        OBJECT,
        ARRAY,
        SCALAR,
        NULL
    }

    private static final int BYTE_ORDER_MARK = 0xBFBBEF;
    private static final int PAST_END = 0;

    private final Text text = new Text();
    private final Escapes escapes = new Escapes();
    private byte[] bytes = {};
    private int start;
    private int end;
    private int position;
    private int depth;
    private boolean justEntered;

    /** Set by scanning a string with an escape in it. */
    private boolean sawEscape;

    void open(byte[] document, int offset, int length) {
        bytes = document;
        start = offset;
        end = offset + length;
        depth = 0;
        boolean marked = length >= 3 && Words.part(document, offset, 3) == BYTE_ORDER_MARK;
        position = afterSpace(marked ? offset + 3 : offset);
    }

    Shape shape() {
        return switch (byteAt(position)) {
            case '{' -> Shape.OBJECT;
            case '[' -> Shape.ARRAY;
            case 'n' -> Shape.NULL;
            default -> Shape.SCALAR;
        };
    }

    /** Steps into an object or array. */
    void enter() {
        checkDepth(++depth);
        position++;
        justEntered = true;
    }

    /** Moves to the value of the next known field, or leaves the object and returns null. */
    @Nullable
    Field nextField() {
        while (nextMember('}')) {
            sawEscape = false;
            int from = position + 1;
            int to = afterString(position) - 1;
            Field field = sawEscape ? findEscaped(from, to) : FieldTable.find(bytes, from, to - from);
            position = afterColon(to + 1);
            if (field != null) {
                return field;
            }
            skip();
        }
        return null;
    }

    /** Moves to the next element, or leaves the array and returns false. */
    boolean nextElement() {
        return nextMember(']');
    }

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next call. */
    Text scalar() {
        int from = position;
        if (byteAt(from) != '"') {
            position = afterLiteral(from);
            return text.view(bytes, from, position - from);
        }
        sawEscape = false;
        position = afterString(from);
        return sawEscape
                ? escapes.decode(bytes, from + 1, position - 1, text)
                : text.view(bytes, from + 1, position - from - 2);
    }

    void skip() {
        int first = byteAt(position);
        if (first == '"') {
            position = afterString(position);
        } else {
            position = first == '{' || first == '[' ? afterContainer(position) : afterLiteral(position);
        }
    }

    /** Checks that nothing follows the document. */
    void close() {
        if (afterSpace(position) != end) {
            throw malformedAt(position);
        }
    }

    private boolean nextMember(char closer) {
        int at = afterSpace(position);
        int next = byteAt(at);
        boolean first = justEntered;
        justEntered = false;
        if (next == closer) {
            position = at + 1;
            depth--;
            return false;
        }
        if (!first && next != ',') {
            throw malformedAt(at);
        }
        position = first ? at : afterSpace(at + 1);
        return true;
    }

    private @Nullable Field findEscaped(int from, int to) {
        Text name = escapes.decode(bytes, from, to, text);
        return FieldTable.find(name.bytes(), name.offset(), name.length());
    }

    /** Skips without recursion: {@code objects} has a bit for each open level, set for objects, innermost lowest. */
    private int afterContainer(int opener) {
        int at = opener;
        int levels = 0;
        long objects = 0;
        while (true) {
            int first = byteAt(at);
            boolean opened = first == '{' || first == '[';
            if (opened) {
                checkDepth(depth + ++levels);
                objects = objects << 1 | (first == '{' ? 1 : 0);
                at++;
            } else {
                at = first == '"' ? afterString(at) : afterLiteral(at);
            }
            at = afterSpace(at);
            while (byteAt(at) == ((objects & 1) == 1 ? '}' : ']')) {
                if (--levels == 0) {
                    return at + 1;
                }
                objects >>>= 1;
                opened = false;
                at = afterSpace(at + 1);
            }
            if (!opened) {
                at = afterSpace(afterByte(',', at));
            }
            if ((objects & 1) == 1) {
                at = afterColon(afterString(at));
            }
        }
    }

    private int afterColon(int at) {
        return afterSpace(afterByte(':', afterSpace(at)));
    }

    private int afterString(int quote) {
        int at = afterPlainText(afterByte('"', quote));
        return byteAt(at) == '"' ? at + 1 : afterEscapedString(at);
    }

    private int afterEscapedString(int backslash) {
        sawEscape = true;
        int at = backslash;
        while (byteAt(at) != '"') {
            int length = byteAt(at) == '\\' ? Escapes.length(bytes, at, end) : 0;
            if (length == 0) {
                throw malformedAt(at);
            }
            at = afterPlainText(at + length);
        }
        return at + 1;
    }

    /** Finds the next quote, backslash or control character, eight bytes at a time. */
    private int afterPlainText(int from) {
        int at = from;
        while (at <= end - Long.BYTES) {
            long word = Words.whole(bytes, at);
            // Flipping bit 1 puts the quote just above the control characters, so one subtraction finds both.
            long low = (word ^ 2 * EACH_BYTE) - '!' * EACH_BYTE;
            long backslashes = (word ^ '\\' * EACH_BYTE) - EACH_BYTE;
            long found = (low | backslashes) & ~word & HIGH_BITS;
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
            at += Long.BYTES;
        }
        while (at < end && bytes[at] != '"' && bytes[at] != '\\' && (bytes[at] & 0xff) >= ' ') {
            at++;
        }
        return at;
    }

    private int afterLiteral(int from) {
        int first = byteAt(from);
        if (first <= '9') {
            return afterNumber(first == '-' ? from + 1 : from);
        }
        String word = first == 't' ? "true" : first == 'f' ? "false" : "null";
        int at = from;
        for (int i = 0; i < word.length(); i++) {
            at = afterByte(word.charAt(i), at);
        }
        return at;
    }

    private int afterNumber(int firstDigit) {
        int at = byteAt(firstDigit) == '0' ? firstDigit + 1 : afterDigits(firstDigit);
        if (byteAt(at) == '.') {
            at = afterDigits(at + 1);
        }
        if ((byteAt(at) | 0x20) == 'e') {
            int sign = byteAt(at + 1);
            at = afterDigits(sign == '+' || sign == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private int afterDigits(int from) {
        int at = from;
        while (isDigit(byteAt(at))) {
            at++;
        }
        if (at == from) {
            throw malformedAt(at);
        }
        return at;
    }

    private static boolean isDigit(int b) {
        return b >= '0' && b <= '9';
    }

    private int afterSpace(int from) {
        return byteAt(from) > ' ' ? from : afterAnySpace(from);
    }

    private int afterAnySpace(int from) {
        int at = from;
        for (int b = byteAt(at); b == ' ' || b == '\n' || b == '\r' || b == '\t'; b = byteAt(at)) {
            at++;
        }
        return at;
    }

    private int afterByte(char expected, int at) {
        if (byteAt(at) != expected) {
            throw malformedAt(at);
        }
        return at + 1;
    }

    private int byteAt(int at) {
        return at < end ? bytes[at] : PAST_END;
    }

    private static void checkDepth(int levels) {
        if (levels > MAX_DEPTH) {
            throw new MalformedRequest("the JSON is nested more than " + MAX_DEPTH + " deep");
        }
    }

    private MalformedRequest malformedAt(int at) {
        return new MalformedRequest(at >= end ? "the JSON ends too soon" : "not JSON at byte " + (at - start));
    }
}
