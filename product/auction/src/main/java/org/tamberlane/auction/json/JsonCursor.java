package org.tamberlane.auction.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks the known fields of one JSON document. It stands before a value, which the caller must consume with
 * {@link #enter}, {@link #scalar} or {@link #skip}. Opening a document checks the syntax of all of it, but not the
 * encoding inside strings: a Latin-1 user agent is no reason to refuse a request.
 */
final class JsonCursor {
    /** By ordinal, and null for {@link Tape#NO_FIELD}. */
    private static final @Nullable Field[] FIELDS = Arrays.copyOf(Field.values(), Tape.NO_FIELD + 1);

    private final Document document = new Document();
    private final Tape tape = new Tape();
    private final Parser parser = new Parser(document, tape);
    private final Text text = new Text();
    private final Escapes escapes = new Escapes();
    private int entry;

    /** Throws {@link MalformedRequest} if it is not JSON. */
    void open(byte[] bytes, int offset, int length) {
        start(document.load(bytes, offset, length));
    }

    /** As {@link #open}, but returns false, and reads no further, if the document does not start as an object. */
    boolean openObject(byte[] bytes, int offset, int length) {
        int first = document.load(bytes, offset, length);
        if (document.bytes[first] != '{') {
            return false;
        }
        start(first);
        return true;
    }

    private void start(int first) {
        parser.parse(first);
        entry = 0;
    }

    /**
     * The kind of value ahead, as a constant of {@link Tape}. Strings, numbers and booleans are all scalars, since
     * exchanges send one in place of another.
     */
    int shape() {
        return tape.shape(entry);
    }

    /** Steps into an object or array. */
    void enter() {
        entry++;
    }

    /** Moves to the value of the next known field, or leaves the object and returns null. */
    @Nullable
    Field nextField() {
        Field field = FIELDS[tape.field(entry)];
        if (field == null) {
            entry++;
        }
        return field;
    }

    /** Moves to the next element, or leaves the array and returns false. */
    boolean nextElement() {
        if (shape() != Tape.CLOSE) {
            return true;
        }
        entry++;
        return false;
    }

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next call. */
    Text scalar() {
        int from = tape.from(entry);
        int to = tape.to(entry++);
        return to < 0 ? escapes.decode(document.bytes, from, -to, text) : text.view(document.bytes, from, to - from);
    }

    /** Consumes the value if it is from one to eight digits, quoted or not. Otherwise it returns -1. */
    int shortInteger() {
        int from = tape.from(entry);
        long word = Words.whole(document.bytes, from);
        int digits = Words.leadingDigits(word);
        if (digits == 0 || from + digits != tape.to(entry)) {
            return -1;
        }
        entry++;
        return (int) Words.decimal(word, digits);
    }

    void skip() {
        int levels = 0;
        do {
            int next = tape.shape(entry++);
            levels += next == Tape.OBJECT || next == Tape.ARRAY ? 1 : next == Tape.CLOSE ? -1 : 0;
        } while (levels > 0);
    }
}
