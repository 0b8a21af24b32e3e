package org.tamberlane.auction.response;

import java.util.Arrays;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.text.Words;

/**
 * The bytes of one row's {@link Template}s. A campaign's creatives mostly differ in a few places, so a long run that it has
 * already is not stored again. Reused by one thread.
 */
final class TextPool {
    /** A shorter run would save less than its pieces cost. */
    private static final int LEAST_RUN = 48;

    private static final int HASH_BITS = 12;

    private final JsonOutput bytes = new JsonOutput();

    /** By the hash of eight bytes, where they were last seen. Only every eighth place is noted, and any may be stale. */
    private final int[] places = new int[1 << HASH_BITS];

    private int noted;

    /** Adds a word for each piece of the text: its start in the pool, above its length. */
    void add(byte[] text, int length, Clauses out) {
        int from = 0;
        int size = bytes.length();
        for (int at = 0; size >= LEAST_RUN && at + Long.BYTES <= length; at++) {
            long word = Words.whole(text, at);
            int place = places[hash(word)];
            if (place + Long.BYTES > size || Words.whole(bytes.bytes(), place) != word) {
                continue;
            }
            int before = 0;
            while (before < Math.min(place, at - from) && bytes.bytes()[place - before - 1] == text[at - before - 1]) {
                before++;
            }
            int differs = Arrays.mismatch(bytes.bytes(), place, size, text, at, length);
            int after = differs < 0 ? length - at : differs;
            if (before + after >= LEAST_RUN) {
                store(text, from, at - before, out);
                out.add(Clauses.pack(place - before, before + after));
                from = at + after;
                at = from - 1;
            }
        }
        store(text, from, length, out);
    }

    /** Appends the bytes and a spare word, which lets a reader take any eight at once. */
    void writeTo(Clauses out) {
        for (int at = 0; at < bytes.length(); at += Long.BYTES) {
            out.add(Words.part(bytes.bytes(), at, Math.min(Long.BYTES, bytes.length() - at)));
        }
        out.add(0);
    }

    void clear() {
        bytes.clear();
        noted = 0;
    }

    private void store(byte[] text, int from, int to, Clauses out) {
        if (to > from) {
            out.add(Clauses.pack(bytes.length(), to - from));
            bytes.raw(text, from, to - from);
        }
        for (; noted + Long.BYTES <= bytes.length(); noted += Long.BYTES) {
            places[hash(Words.whole(bytes.bytes(), noted))] = noted;
        }
    }

    private static int hash(long word) {
        return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
    }
}
