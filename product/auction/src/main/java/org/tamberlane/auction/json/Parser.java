package org.tamberlane.auction.json;

/** JSON's grammar, apart from the insides of scalars. It checks a {@link Document}, and writes it to a {@link Tape}. */
final class Parser {
    static final int MAX_DEPTH = 64;

    private static final int NOT_SKIPPING = MAX_DEPTH + 1;

    /**
     * All that the grammar remembers at the start of a document, or just after a scalar in it.
     *
     * @param objects a bit for each open level, set for objects, innermost lowest
     * @param skippedDepth the depth inside the outermost open value of an unknown field
     */
    record State(int depth, long objects, int skippedDepth) {
        static final State START = new State(0, 0, NOT_SKIPPING);
    }

    private final Document document;
    private final Tape tape;
    private final Escapes escapes = new Escapes();
    private final Text name = new Text();
    private State stoppedIn = State.START;

    Parser(Document document, Tape tape) {
        this.document = document;
        this.tape = tape;
    }

    /** Returns where the outermost value ends. Throws {@link MalformedRequest} if that is not JSON. */
    int readRest(State state, int from) {
        return read(state, from, false);
    }

    /** As {@link #readRest}, but stops at the first byte of the next scalar, having written its event and not its span. */
    int readToScalar(State state, int from) {
        stoppedIn = State.START;
        return read(state, from, true);
    }

    /** The state after the scalar at which {@link #readToScalar} stopped, or the start if none was left. */
    State stoppedIn() {
        return stoppedIn;
    }

    /** Each round passes the punctuation and name before a value, and then a scalar or an opening bracket. */
    private int read(State state, int from, boolean stopsAtScalar) {
        byte[] bytes = document.bytes;
        byte[] special = document.special.bits;
        byte[] events = tape.events;
        int[] spans = tape.spans;
        int eventCount = tape.eventCount;
        int spanCount = tape.spanCount;
        int depth = state.depth();
        long objects = state.objects();
        int skippedDepth = state.skippedDepth();
        int at = from;
        for (boolean afterValue = depth > 0; ; ) {
            for (int next; afterValue && depth > 0 && (next = bytes[at++]) != ','; ) {
                if (next == closing(objects)) {
                    events[eventCount] = Tape.CLOSE;
                    eventCount += isBelow(depth, skippedDepth);
                    skippedDepth = depth == skippedDepth ? NOT_SKIPPING : skippedDepth;
                    objects >>>= 1;
                    depth--;
                } else {
                    at = document.afterSomeSpace(at - 1);
                }
            }
            if (afterValue && depth == 0) {
                break;
            }
            int kept = isBelow(depth, skippedDepth);
            if ((objects & 1) == 1) {
                int start = bytes[at] == '"' ? at + 1 : document.after('"', at);
                int end = SpecialBytes.next(special, start);
                if (kept == 1) {
                    int field = bytes[end] == '"' ? FieldNames.find(bytes, start, end - start) : escapedField(start);
                    kept = isBelow(FieldNames.UNKNOWN, field);
                    events[eventCount] = (byte) field;
                    eventCount += kept;
                }
                boolean usual = (short) Words.whole(bytes, end) == ('"' | ':' << Byte.SIZE);
                at = usual ? end + 2 : document.after(':', document.closingQuote(end) + 1);
            }
            at = afterSpace(bytes, at);
            int first = bytes[at];
            if (first == '{' || first == '[') {
                depth = deeper(depth);
                objects = objects << 1 | (first == '{' ? 1 : 0);
                skippedDepth = kept == 1 ? NOT_SKIPPING : Math.min(skippedDepth, depth);
                events[eventCount] = first == '{' ? Tape.OBJECT : Tape.ARRAY;
                eventCount += kept;
                at = afterSpace(bytes, at + 1);
                afterValue = bytes[at] == closing(objects);
                continue;
            }
            events[eventCount] = first == 'n' ? Tape.NULL : Tape.SCALAR;
            eventCount += kept;
            if (stopsAtScalar) {
                stoppedIn = new State(depth, objects, skippedDepth);
                break;
            }
            at = first == '"'
                    ? document.string(bytes, special, at + 1, spans, spanCount)
                    : document.literal(bytes, at, spans, spanCount);
            spanCount += first == 'n' ? 0 : 2 * kept;
            afterValue = true;
        }
        tape.eventCount = eventCount;
        return at;
    }

    private int afterSpace(byte[] bytes, int at) {
        return bytes[at] > ' ' ? at : document.afterSpace(at);
    }

    private int escapedField(int start) {
        escapes.decode(document.bytes, start, document.closingQuote(start), name);
        return FieldNames.find(name.bytes(), name.offset(), name.length());
    }

    /** 1 or 0, without a branch. */
    private static int isBelow(int value, int limit) {
        return (value - limit) >>> 31;
    }

    /** A brace is a bracket with bit 5 set. */
    private static int closing(long objects) {
        return ']' | ((int) objects & 1) << 5;
    }

    private static int deeper(int depth) {
        if (depth == MAX_DEPTH) {
            throw new MalformedRequest("the JSON is nested more than " + MAX_DEPTH + " deep");
        }
        return depth + 1;
    }
}
