package org.tamberlane.auction.json;

/**
 * JSON's grammar, apart from the insides of scalars. It checks a whole {@link Document}, and puts the values of known
 * fields on a {@link Tape}. Its methods take the place where something starts, and return the place after it.
 *
 * <p>The usual spellings are passed here, and the rest by the document. The buffers go from call to call as arguments,
 * because reading them from their fields again takes a quarter more time.
 */
final class Parser {
    static final int MAX_DEPTH = 64;

    private final Document document;
    private final Tape tape;
    private final Escapes escapes = new Escapes();
    private final Text name = new Text();

    Parser(Document document, Tape tape) {
        this.document = document;
        this.tape = tape;
    }

    /** Throws {@link MalformedRequest} if the document is not JSON. */
    void parse(int start) {
        tape.clear();
        int end = document.afterSpace(record(document.bytes, document.special.bits, start));
        if (end != document.length) {
            throw document.malformedAt(end);
        }
    }

    /** Each round of the loop passes one member or element, up to the comma after it or into its first child. */
    private int record(byte[] bytes, byte[] special, int start) {
        int depth = 0;
        long objects = 0; // a bit for each open level, set for objects, innermost lowest
        int at = start;
        do {
            int field = Tape.NO_FIELD;
            if ((objects & 1) == 1) {
                int from = afterQuote(bytes, at);
                int end = SpecialBytes.next(special, from);
                field = bytes[end] == '"' ? FieldNames.find(bytes, from, end - from) : escapedField(from);
                at = afterName(bytes, end);
            }
            int first = bytes[at];
            if (first <= ' ') {
                at = document.afterSpace(at);
                first = bytes[at];
            }
            if (first == '"') {
                int end = SpecialBytes.next(special, at + 1);
                int quote = closingQuote(bytes, end);
                tape.add(field, Tape.SCALAR, at + 1, quote == end ? quote : -quote);
                at = quote + 1;
            } else if (!isOpening(first)) {
                int end = afterLiteral(bytes, at);
                tape.add(field, first == 'n' ? Tape.NULL : Tape.SCALAR, at, end);
                at = end;
            } else if (field == FieldNames.UNKNOWN) {
                at = skip(bytes, special, at, depth);
            } else {
                depth = deeper(depth);
                objects = opened(objects, first);
                tape.add(field, first == '{' ? Tape.OBJECT : Tape.ARRAY, 0, 0);
                at = afterSpace(bytes, at + 1);
                if (bytes[at] != closing(objects)) {
                    continue;
                }
            }
            for (int next; depth > 0 && (next = bytes[at++]) != ','; ) {
                if (next == closing(objects)) {
                    objects >>>= 1;
                    depth--;
                    tape.add(Tape.NO_FIELD, Tape.CLOSE, 0, 0);
                } else {
                    at = document.afterSomeSpace(at - 1);
                }
            }
        } while (depth > 0);
        return at;
    }

    /** As {@link #record}, for an unknown field's object or array. Most of a large request is such. */
    private int skip(byte[] bytes, byte[] special, int start, int outerDepth) {
        int depth = outerDepth;
        long objects = 0;
        int at = start;
        do {
            if ((objects & 1) == 1) {
                at = afterName(bytes, SpecialBytes.next(special, afterQuote(bytes, at)));
            }
            int first = bytes[at];
            if (first <= ' ') {
                at = document.afterSpace(at);
                first = bytes[at];
            }
            if (first == '"') {
                at = closingQuote(bytes, SpecialBytes.next(special, at + 1)) + 1;
            } else if (!isOpening(first)) {
                at = afterLiteral(bytes, at);
            } else {
                depth = deeper(depth);
                objects = opened(objects, first);
                at = afterSpace(bytes, at + 1);
                if (bytes[at] != closing(objects)) {
                    continue;
                }
            }
            for (int next; depth > outerDepth && (next = bytes[at++]) != ','; ) {
                if (next == closing(objects)) {
                    objects >>>= 1;
                    depth--;
                } else {
                    at = document.afterSomeSpace(at - 1);
                }
            }
        } while (depth > outerDepth);
        return at;
    }

    private int afterSpace(byte[] bytes, int at) {
        return bytes[at] > ' ' ? at : document.afterSpace(at);
    }

    private int afterQuote(byte[] bytes, int at) {
        return bytes[at] == '"' ? at + 1 : document.after('"', at);
    }

    /** From the first special byte inside a string. */
    private int closingQuote(byte[] bytes, int at) {
        return bytes[at] == '"' ? at : document.closingQuote(at);
    }

    /** From the first special byte inside a name, past its colon. */
    private int afterName(byte[] bytes, int at) {
        boolean usual = (short) Words.whole(bytes, at) == ('"' | ':' << Byte.SIZE);
        return usual ? at + 2 : document.after(':', closingQuote(bytes, at) + 1);
    }

    private int afterLiteral(byte[] bytes, int at) {
        long word = Words.whole(bytes, at);
        int digits = Words.leadingDigits(word);
        int next = (byte) (word >>> (Byte.SIZE * digits));
        return (next == ',' || next == '}') && (digits == 1 || (digits > 1 && (byte) word != '0'))
                ? at + digits
                : document.afterLiteral(at);
    }

    private int escapedField(int from) {
        escapes.decode(document.bytes, from, document.closingQuote(from), name);
        return FieldNames.find(name.bytes(), name.offset(), name.length());
    }

    // Bit 5 is all that tells a brace from a bracket.

    private static boolean isOpening(int character) {
        return (character | 1 << 5) == '{';
    }

    private static long opened(long objects, int opening) {
        return objects << 1 | (opening >> 5 & 1);
    }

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
