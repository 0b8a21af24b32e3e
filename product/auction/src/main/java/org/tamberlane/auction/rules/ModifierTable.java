package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Finds the few of a campaign's many modifiers that may apply to a request. It lies in the row, behind the modifiers:
 *
 * <pre>
 * how many modifiers, and a bit for each sort of list in use | sorted entries: the start of a key, above a modifier's place
 * </pre>
 *
 * <p>A modifier is filed under each key of one of its lists, or else as one that every request must judge. An instance is reused by
 * one thread.
 */
final class ModifierTable {
    /** Fewer are judged as fast as they are found. */
    private static final int LEAST_MODIFIERS = 8;

    private static final int MOST_KEYS_EACH = 64;
    private static final int PLACE_BITS = 24;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
    private static final long ALWAYS = 0;
    private static final int WORK_PER_SEARCH = 4;

    private final LongArrayList keys = new LongArrayList();

    /** Follows the modifiers, which start at {@code first} and end the output. It adds nothing if they need no table. */
    static void write(int first, Clauses out) {
        long[] words = out.words();
        var entries = new LongArrayList();
        int count = 0;
        int sorts = 0;
        for (int clause = first; clause < out.size(); clause = Clauses.end(words, clause), count++) {
            int list = narrowestList(words, clause);
            if (list < 0) {
                entries.add(entry(ALWAYS, clause - first));
                continue;
            }
            sorts |= 1 << Clauses.code(words[list]);
            for (int at = list + 1; at < Clauses.end(words, list); at++) {
                entries.add(entry(words[at], clause - first));
            }
        }
        if (count >= LEAST_MODIFIERS && sorts != 0 && out.size() - first <= PLACE_MASK) {
            out.add(Clauses.pack(count, sorts));
            entries.longStream().sorted().distinct().forEach(out::add);
        }
    }

    private static int narrowestList(long[] words, int modifier) {
        for (int code = Audience.PROPERTIES; code <= Audience.EXCHANGES; code++) {
            int list = Clauses.find(code, words, modifier + 1, Clauses.end(words, modifier));
            if (list >= 0 && Clauses.end(words, list) - list - 1 <= MOST_KEYS_EACH) {
                return list;
            }
        }
        return -1;
    }

    private static long entry(long key, int place) {
        return (key & ~PLACE_MASK) | place;
    }

    /**
     * Replaces {@code found} with where the modifiers start that may apply, in their order and perhaps more than once. False if it
     * is quicker to judge them all.
     */
    boolean find(long[] words, int first, int table, int end, Opportunity opportunity, IntArrayList found) {
        keys.clear();
        keys.add(ALWAYS);
        Audience.addKeys(Clauses.low(words[table]), opportunity, keys);
        opportunity.work.addScanned(keys.size());
        if (keys.size() > Clauses.high(words[table])) {
            return false;
        }
        found.clear();
        for (int i = 0; i < keys.size(); i++) {
            long least = entry(keys.getLong(i), 0);
            int at = Arrays.binarySearch(words, table + 1, end, least);
            for (at = at < 0 ? -at - 1 : at; at < end && (words[at] & ~PLACE_MASK) == least; at++) {
                found.add(first + (int) (words[at] & PLACE_MASK));
            }
        }
        opportunity.work.add((long) WORK_PER_SEARCH * keys.size() + found.size() / 4);
        IntArrays.quickSort(found.elements(), 0, found.size());
        return true;
    }
}
