package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Phrase.Ending;

/** JSON's grammar, apart from the insides of scalars: reads one {@link Phrase}, a token at a time. */
final class Syntax {
    static final int MAX_DEPTH = 64;

    /** What may come next, besides white space. */
    enum Expecting {
        VALUE,
        FIRST_ELEMENT,
        FIRST_NAME,
        NAME,
        COLON,
        COMMA
    }

    /**
     * All that the grammar remembers of a document so far.
     *
     * @param dialect keeps apart the phrases of different senders, and means nothing to the grammar
     * @param objects a bit for each open level, set for objects, innermost lowest
     * @param skippedDepth the depth of the unknown field whose value is being passed over, or 0
     */
    record State(int dialect, Expecting expecting, int depth, long objects, int skippedDepth) {
        static State start(int dialect) {
            return new State(dialect, Expecting.VALUE, 0, 0, 0);
        }
    }

    private final Document document;
    private final Escapes escapes = new Escapes();
    private final Text name = new Text();

    private Expecting expecting = Expecting.VALUE;
    private int depth;
    private long objects;
    private int skippedDepth;
    private int position;
    private long events;
    private int eventCount;

    Syntax(Document document) {
        this.document = document;
    }

    /** Reads up to the next scalar, or as many tokens as a phrase can hold. */
    Phrase read(State before, int from) {
        expecting = before.expecting();
        depth = before.depth();
        objects = before.objects();
        skippedDepth = before.skippedDepth();
        position = from;
        events = 0;
        eventCount = 0;
        Ending ending = null;
        while (ending == null) {
            ending = readToken(from);
        }
        var after = new State(before.dialect(), expecting, depth, objects, skippedDepth);
        return new Phrase(before, after, document.bytes, from, position - from, ending, events, eventCount);
    }

    /** Returns how the phrase ends, or null if it goes on. */
    private @Nullable Ending readToken(int phraseStart) {
        if (depth == 0 && expecting == Expecting.COMMA) {
            return Ending.DOCUMENT;
        }
        if (position - phraseStart == Phrase.MAX_BYTES || eventCount == Phrase.MAX_EVENTS) {
            return Ending.MORE;
        }
        int next = document.bytes[position];
        boolean inObject = (objects & 1) == 1;
        if (Document.isSpace(next)) {
            position++;
        } else if (next == (inObject ? '}' : ']') && mayClose()) {
            close();
        } else if (expecting == Expecting.COMMA) {
            pass(',', inObject ? Expecting.NAME : Expecting.VALUE);
        } else if (expecting == Expecting.COLON) {
            pass(':', Expecting.VALUE);
        } else if (expecting == Expecting.NAME || expecting == Expecting.FIRST_NAME) {
            return readName(phraseStart);
        } else if (next == '{' || next == '[') {
            open(next == '{');
        } else {
            return startScalar(next);
        }
        return null;
    }

    private boolean mayClose() {
        return expecting == Expecting.COMMA
                || expecting == Expecting.FIRST_NAME
                || expecting == Expecting.FIRST_ELEMENT;
    }

    private void pass(char punctuation, Expecting then) {
        if (document.bytes[position] != punctuation) {
            throw document.malformedAt(position);
        }
        position++;
        expecting = then;
    }

    private @Nullable Ending readName(int phraseStart) {
        byte[] bytes = document.bytes;
        if (bytes[position] != '"') {
            throw document.malformedAt(position);
        }
        int quote = document.closingQuote(position + 1);
        boolean fits = quote - phraseStart < Phrase.MAX_BYTES;
        if (!fits && position > phraseStart) {
            return Ending.MORE;
        }
        if (skippedDepth == 0) {
            Field field = Field.named(escapes.decode(bytes, position + 1, quote, name));
            if (field == null) {
                skippedDepth = depth;
            } else {
                report(field.ordinal());
            }
        }
        position = quote + 1;
        expecting = Expecting.COLON;
        return fits ? null : Ending.MORE;
    }

    private void open(boolean object) {
        if (++depth > MAX_DEPTH) {
            throw new MalformedRequest("the JSON is nested more than " + MAX_DEPTH + " deep");
        }
        report(object ? Tape.OBJECT : Tape.ARRAY);
        objects = objects << 1 | (object ? 1 : 0);
        position++;
        expecting = object ? Expecting.FIRST_NAME : Expecting.FIRST_ELEMENT;
    }

    private void close() {
        report(Tape.CLOSE);
        depth--;
        objects >>>= 1;
        position++;
        endValue();
    }

    private Ending startScalar(int first) {
        report(first == 'n' ? Tape.NULL : Tape.SCALAR);
        endValue();
        position++;
        return first == '"' ? Ending.STRING : first >= '0' && first <= '9' ? Ending.NUMBER : Ending.OTHER_LITERAL;
    }

    private void endValue() {
        expecting = Expecting.COMMA;
        if (depth == skippedDepth) {
            skippedDepth = 0;
        }
    }

    private void report(int event) {
        if (skippedDepth == 0) {
            events |= (event & 0xffL) << (Byte.SIZE * eventCount++);
        }
    }
}
