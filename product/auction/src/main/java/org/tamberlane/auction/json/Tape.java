package org.tamberlane.auction.json;

import org.tamberlane.auction.json.Phrase.Ending;

/**
 * What is left of a document once its syntax has been checked and its unknown fields dropped: a byte for each event,
 * which is a {@link Field}'s ordinal or one of the constants here, and the place of each scalar.
 */
final class Tape {
    static final byte OBJECT = -1;
    static final byte ARRAY = -2;
    static final byte SCALAR = -3;
    static final byte NULL = -4;
    static final byte CLOSE = -5;

    byte[] events = {};

    /** Two for each scalar: where its text starts, and where it ends. The end is negated if the text has escapes. */
    int[] spans = {};

    private final Document document;
    private final Phrasebook phrasebook;

    Tape(Document document) {
        this.document = document;
        phrasebook = new Phrasebook(document);
    }

    /** Reads the document from its first token, and throws {@link MalformedRequest} if it is not JSON. */
    void record(int start, int sender) {
        byte[] bytes = document.bytes;
        if (events.length != bytes.length) {
            // An event takes at least one byte of a document, and a scalar two.
            events = new byte[bytes.length];
            spans = new int[bytes.length];
        }
        byte[] events = this.events;
        int[] spans = this.spans;
        int eventCount = 0;
        int spanCount = 0;
        int at = start;
        Phrase phrase = phrasebook.start(sender);
        do {
            phrase = phrasebook.next(phrase, bytes, at);
            Words.put(events, eventCount, phrase.events);
            eventCount += phrase.eventCount;
            at += phrase.length;
            int from = at;
            int to = at;
            if (phrase.ending == Ending.STRING) {
                to = Document.afterPlainText(bytes, at);
                at = to + 1;
                if (bytes[to] != '"') {
                    to = -document.closingQuote(to);
                    at = 1 - to;
                }
            } else if (phrase.ending == Ending.NUMBER) {
                at = document.afterNumber(--from);
                to = at;
            } else if (phrase.ending == Ending.OTHER_LITERAL) {
                at = document.afterLiteral(--from);
                to = at;
            }
            // Writing every span, and moving on only past those that are kept, saves a branch.
            spans[spanCount] = from;
            spans[spanCount + 1] = to;
            spanCount += 2 * phrase.keptScalars;
        } while (phrase.ending != Ending.DOCUMENT);
        if (document.afterSpace(at) != document.length) {
            throw document.malformedAt(at);
        }
    }
}
