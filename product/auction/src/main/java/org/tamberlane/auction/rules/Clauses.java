package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Function;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.Reading;

/**
 * The layout of a campaign's rules and texts, which lie in one row so that a match reads a few adjacent cache lines.
 * They are a run of <em>clauses</em>, and a rule that restricts nothing has none. A clause is a header and then its body:
 * sorted keys, numbers, or more clauses. The header holds a code, the body's length and one number, the operand.
 *
 * <p>An instance writes clauses, and is reused by one thread.
 */
public final class Clauses {
    private static final int CODE_BITS = 6;
    private static final int MAX_BODY_WORDS = (1 << (Integer.SIZE - CODE_BITS)) - 1;

    /** Stands for a blank value, since dropping that could turn a list into no restriction at all. */
    private static final long UNMATCHED_KEY = -1;

    private final LongArrayList words = new LongArrayList();
    private final KeySet keys = new KeySet();
    private final Text text = new Text();

    public static int code(long header) {
        return (int) header & ((1 << CODE_BITS) - 1);
    }

    public static int operand(long header) {
        return high(header);
    }

    /** Where the clause that starts here ends, and the next starts. */
    public static int end(long[] words, int clause) {
        return clause + 1 + ((int) words[clause] >>> CODE_BITS);
    }

    /** The first clause with this code among those in a range, or -1. */
    static int find(int code, long[] words, int from, int to) {
        for (int clause = from; clause < to; clause = end(words, clause)) {
            if (code(words[clause]) == code) {
                return clause;
            }
        }
        return -1;
    }

    public static long pack(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    public static int high(long word) {
        return (int) (word >> Integer.SIZE);
    }

    public static int low(long word) {
        return (int) word;
    }

    /** Starts a clause, and returns what {@link #close} needs. Until then its body is empty. */
    public int open(int code, int operand) {
        words.add(pack(operand, code));
        return words.size() - 1;
    }

    public void add(long word) {
        words.add(word);
    }

    public void close(int clause) {
        int length = words.size() - clause - 1;
        if (length > MAX_BODY_WORDS) {
            throw new IllegalArgumentException("no valid campaign has a list of " + length);
        }
        words.set(clause, words.getLong(clause) | (long) length << CODE_BITS);
    }

    long key(Kind kind, String value) {
        return kind.key(text.copy(value));
    }

    /** A clause of the keys of a value and its parents, whose operand is the place of the marked one, or else of its own. */
    void withParents(int code, Kind kind, String value, String marked) {
        keys.clear();
        kind.addWithParents(text.copy(value), keys);
        int clause = open(code, 0);
        for (int i = 0; i < keys.size(); i++) {
            words.add(keys.get(i));
        }
        closeSorted(clause);
        if (!keys.isEmpty()) {
            long key = key(kind, marked);
            int place = words.subList(clause + 1, words.size()).indexOf(keys.contains(key) ? key : keys.get(0));
            words.set(clause, pack(place, low(words.getLong(clause))));
        }
    }

    /** A clause of the keys of some names or ids, if there are any. */
    void keys(int code, Kind kind, List<String> names) {
        keys(code, kind, names, Entries::name);
    }

    /** A clause of the keys of all that the entries stand for, if there are any entries. */
    void keys(int code, Kind kind, List<String> entries, Function<String, Reading> reader) {
        List<String> values = Entries.values(entries, reader);
        if (!values.isEmpty()) {
            int clause = open(code, 0);
            for (int i = 0; i < values.size(); i++) {
                long key = key(kind, values.get(i));
                words.add(key == Kind.NO_KEY ? UNMATCHED_KEY : key);
            }
            closeSorted(clause);
        }
    }

    /** A clause of the numeric codes' keys, if there are any. */
    void codes(int code, List<Integer> values) {
        if (!values.isEmpty()) {
            int clause = open(code, 0);
            for (int i = 0; i < values.size(); i++) {
                words.add(KeySet.code(values.get(i)));
            }
            closeSorted(clause);
        }
    }

    /** Closes a clause with its keys sorted and distinct. */
    void closeSorted(int clause) {
        words.size(KeySet.sortDistinct(words.elements(), clause + 1, words.size()));
        close(clause);
    }

    public int size() {
        return words.size();
    }

    void clear() {
        words.clear();
    }

    /** The buffer itself, which is valid until the next write. */
    public long[] words() {
        return words.elements();
    }
}
