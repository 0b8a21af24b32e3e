package org.tamberlane.auction.json;

import org.tamberlane.auction.json.Phrase.Ending;

/**
 * Writes a document's tape from learned {@link Phrase}s for as long as those foresee it, and has the {@link Parser} read
 * the rest. The result is the same wherever that starts.
 */
final class TapeWriter {
    /** A phrase that is not the usual follower loses as much time as this many usual ones gain. */
    private static final int COST_OF_SURPRISE = 2;

    private static final int MOST_LOSS = 8;

    private final Document document;
    private final Tape tape;
    private final Parser parser;
    private final Phrasebook phrasebook;

    /** @param burst how many phrases it may learn at once */
    TapeWriter(Document document, Tape tape, int burst) {
        this.document = document;
        this.tape = tape;
        parser = new Parser(document, tape);
        phrasebook = new Phrasebook(document, tape, parser, burst);
    }

    /** Reads the document from its first token, and throws {@link MalformedRequest} if it is not JSON. */
    void write(int start, int sender) {
        tape.clear(document.bytes.length);
        int end = document.afterSpace(read(phrasebook.start(sender), start));
        if (end != document.length) {
            throw document.malformedAt(end);
        }
    }

    private int read(Phrase beforeFirst, int start) {
        byte[] bytes = document.bytes;
        byte[] special = document.special.bits;
        byte[] events = tape.events;
        int[] spans = tape.spans;
        int eventCount = 0;
        int spanCount = 0;
        int loss = 0;
        int at = start;
        for (Phrase phrase = beforeFirst; ; loss--) {
            Phrase next = phrase.usualFollower(bytes, at);
            if (next == null) {
                tape.eventCount = eventCount;
                tape.spanCount = spanCount;
                next = phrase.otherFollower(bytes, at);
                loss += next == null ? 0 : COST_OF_SURPRISE + 1;
                next = next == null ? phrasebook.learn(phrase, at) : next;
                if (next == null || loss > MOST_LOSS) {
                    return parser.readRest(phrase.after, at);
                }
            }
            phrase = next;
            Words.put(events, eventCount, phrase.firstEvents);
            Words.put(events, eventCount + Long.BYTES, phrase.laterEvents);
            eventCount += phrase.eventCount;
            at += phrase.length;
            if (phrase.ending == Ending.STRING) {
                at = document.string(bytes, special, at, spans, spanCount);
            } else if (phrase.ending == Ending.LITERAL) {
                at = document.literal(bytes, at - 1, spans, spanCount);
            } else {
                return at;
            }
            spanCount += phrase.spanCount;
        }
    }
}
