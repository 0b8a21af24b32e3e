package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;

/**
 * Walks the known fields of one JSON document. It stands before a value, which the caller must consume with
 * {@link #enter}, {@link #scalar} or {@link #skip}. Opening a document checks the syntax of all of it, but not the
 * encoding inside strings: a Latin-1 user agent is no reason to refuse a request.
 */
final class JsonCursor {
    private static final Field[] FIELDS = Field.values();

    private final Document document = new Document();
    private final Tape tape = new Tape();
    private final TapeWriter writer;
    private final Text text = new Text();
    private final Escapes escapes = new Escapes();
    private byte[] events = {};
    private int event;
    private int span;

    /** @param burst how many phrases it may learn at once, which affects only speed */
    JsonCursor(int burst) {
        writer = new TapeWriter(document, tape, burst);
    }

    /** Throws {@link MalformedRequest} if it is not JSON. */
    void open(byte[] bytes, int offset, int length) {
        start(document.load(bytes, offset, length), 0);
    }

    /** As {@link #open}, but returns false, and reads no further, if the document does not start as an object. */
    boolean openObject(byte[] bytes, int offset, int length, int sender) {
        int first = document.load(bytes, offset, length);
        if (document.bytes[first] != '{') {
            return false;
        }
        start(first, sender);
        return true;
    }

    private void start(int first, int sender) {
        writer.write(first, sender);
        events = tape.events;
        event = 0;
        span = 0;
    }

    /**
     * The kind of value ahead, as a constant of {@link Tape}. Strings, numbers and booleans are all scalars, since
     * exchanges send one in place of another.
     */
    byte shape() {
        return events[event];
    }

    /** Steps into an object or array. */
    void enter() {
        event++;
    }

    /** Moves to the value of the next known field, or leaves the object and returns null. */
    @Nullable
    Field nextField() {
        int next = events[event++];
        return next < 0 ? null : FIELDS[next];
    }

    /** Moves to the next element, or leaves the array and returns false. */
    boolean nextElement() {
        if (shape() != Tape.CLOSE) {
            return true;
        }
        event++;
        return false;
    }

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next call. */
    Text scalar() {
        event++;
        int from = tape.spans[span];
        int to = tape.spans[span + 1];
        span += 2;
        return to < 0 ? escapes.decode(document.bytes, from, -to, text) : text.view(document.bytes, from, to - from);
    }

    /** Consumes the value if it is from one to eight digits, quoted or not. Otherwise it returns -1. */
    int shortInteger() {
        if (shape() != Tape.SCALAR) {
            return -1;
        }
        int from = tape.spans[span];
        long word = Words.whole(document.bytes, from);
        int digits = Words.leadingDigits(word);
        if (digits == 0 || from + digits != tape.spans[span + 1]) {
            return -1;
        }
        event++;
        span += 2;
        return (int) Words.decimal(word, digits);
    }

    void skip() {
        int levels = 0;
        do {
            int next = events[event++];
            span += next == Tape.SCALAR ? 2 : 0;
            levels += next == Tape.OBJECT || next == Tape.ARRAY ? 1 : next == Tape.CLOSE ? -1 : 0;
        } while (levels > 0);
    }
}
