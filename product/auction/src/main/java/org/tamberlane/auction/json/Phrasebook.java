package org.tamberlane.auction.json;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Phrase.Ending;
import org.tamberlane.auction.json.Syntax.State;

/**
 * The phrases seen so far, each linked to those that have followed it. An exchange writes its requests with a few
 * hundred, so nearly all are recognised by one or two comparisons. When it is full, it starts again from nothing.
 */
final class Phrasebook {
    static final int MAX_PHRASES = 8192;

    private static final int INDEX_BITS = 14;
    private static final int DIALECTS = 256;

    private final Syntax syntax;

    /** By hash. One that loses its place to another is at worst learned twice. */
    private final @Nullable Phrase[] known = new Phrase[1 << INDEX_BITS];

    private final @Nullable Phrase[] startsByDialect = new Phrase[DIALECTS];

    private int size;

    Phrasebook(Document document) {
        syntax = new Syntax(document);
    }

    /** What the first phrase of a sender's documents follows. Any number stands for a sender, and affects only speed. */
    Phrase start(int sender) {
        int dialect = HashCommon.mix(sender) & (DIALECTS - 1);
        Phrase start = startsByDialect[dialect];
        if (start == null) {
            State state = State.start(dialect);
            start = new Phrase(state, state, new byte[Phrase.MAX_BYTES], 0, 0, Ending.MORE, 0, 0);
            startsByDialect[dialect] = start;
        }
        return start;
    }

    /** The phrase at this place in the document. */
    Phrase next(Phrase previous, byte[] bytes, int at) {
        long word0 = Words.whole(bytes, at);
        long word1 = Words.whole(bytes, at + Long.BYTES);
        long word2 = Words.whole(bytes, at + 2 * Long.BYTES);
        Phrase next = previous.follower;
        if (next != null && next.matches(word0, word1, word2)) {
            return next;
        }
        next = previous.findOtherFollower(word0, word1, word2);
        return next != null ? next : learn(previous, at);
    }

    private Phrase learn(Phrase previous, int at) {
        Phrase phrase = syntax.read(previous.after, at);
        if (phrase.length > Phrase.MAX_BYTES) {
            return phrase;
        }
        int index = (int) (phrase.hash() >>> (Long.SIZE - INDEX_BITS));
        Phrase earlier = known[index];
        if (earlier != null && earlier.sameAs(phrase)) {
            phrase = earlier;
        } else {
            if (++size > MAX_PHRASES) {
                Arrays.fill(known, null);
                Arrays.fill(startsByDialect, null);
                size = 1;
            }
            known[index] = phrase;
        }
        previous.addFollower(phrase);
        return phrase;
    }
}
