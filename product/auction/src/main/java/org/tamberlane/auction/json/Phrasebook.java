package org.tamberlane.auction.json;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Parser.State;
import org.tamberlane.auction.json.Phrase.Ending;

/**
 * The phrases learned so far, each linked to those that have followed it. An exchange writes its requests with a few
 * hundred. Learning allocates, so it is rationed, for the sake of names that never repeat. When the book is full, it
 * starts again from nothing.
 */
final class Phrasebook {
    static final int MAX_PHRASES = 8192;

    /** It may learn so many at once, and then one for every few documents. */
    static final int USUAL_BURST = 2048;

    private static final int DOCUMENTS_PER_PHRASE = 16;
    private static final int DIALECTS = 256;

    /** @param dialect keeps apart the phrases of different senders, which follow each other in different orders */
    private record Key(int dialect, State before, ByteBuffer text) {}

    private final Document document;
    private final Tape tape;
    private final Parser parser;
    private final Map<Key, Phrase> known = new HashMap<>();
    private final @Nullable Phrase[] startsByDialect = new Phrase[DIALECTS];
    private final long mostCredit;

    /** In documents. */
    private long credit;

    private int dialect;

    Phrasebook(Document document, Tape tape, Parser parser, int burst) {
        this.document = document;
        this.tape = tape;
        this.parser = parser;
        mostCredit = (long) burst * DOCUMENTS_PER_PHRASE;
        credit = mostCredit;
    }

    /** Starts a document, and returns what its first phrase follows. Any number stands for a sender. */
    Phrase start(int sender) {
        credit = Math.min(credit + 1, mostCredit);
        dialect = HashCommon.mix(sender) & (DIALECTS - 1);
        Phrase start = startsByDialect[dialect];
        if (start == null) {
            start = new Phrase(new byte[0], Ending.STRING, new byte[0], State.START);
            startsByDialect[dialect] = start;
        }
        return start;
    }

    /** Parses the phrase at this place, using the tape's free end. Null if it is too long, or the ration is used up. */
    @Nullable
    Phrase learn(Phrase previous, int at) {
        if (credit < DOCUMENTS_PER_PHRASE) {
            return null;
        }
        credit -= DOCUMENTS_PER_PHRASE;
        int eventsBefore = tape.eventCount;
        int stop = parser.readToScalar(previous.after, at);
        int eventsAfter = tape.eventCount;
        tape.eventCount = eventsBefore;
        if (stop - at >= Phrase.MAX_BYTES || eventsAfter - eventsBefore > Phrase.MAX_EVENTS || stop == at) {
            return null;
        }
        State after = parser.stoppedIn();
        Ending ending =
                after.depth() == 0 ? Ending.DOCUMENT : document.bytes[stop] == '"' ? Ending.STRING : Ending.LITERAL;
        byte[] text = Arrays.copyOfRange(document.bytes, at, ending == Ending.DOCUMENT ? stop : stop + 1);
        if ((text[text.length - 1] & 0xf0) == '0') {
            text[text.length - 1] = '0';
        }
        if (known.size() == MAX_PHRASES) {
            known.clear();
            Arrays.fill(startsByDialect, null);
        }
        byte[] events = Arrays.copyOfRange(tape.events, eventsBefore, eventsAfter);
        Phrase phrase = known.computeIfAbsent(
                new Key(dialect, previous.after, ByteBuffer.wrap(text)), _ -> new Phrase(text, ending, events, after));
        previous.addFollower(phrase);
        return phrase;
    }
}
