package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.tamberlane.auction.key.Kind;

/**
 * What lowers the prices of some campaigns in the open auction, in so few words that {@link PriceBounds} need not read their rows.
 * Immutable.
 *
 * <p>A <em>term</em> is a modifier's targeting, or a model in a time zone, and is kept once however many campaigns have it. A
 * campaign's <em>sketch</em> has a word for each of its terms, with the least factor that the term can give it. Leaving a term out
 * only loosens a bound. A term lies just before the first sketch that has it, so one that is not shared costs no cache miss.
 *
 * <p>The large {@link PriceGroup}s have numbers from 1.
 */
public final class Factors {
    /** The sketch of a campaign that may bid its ceiling on any imp. */
    public static final int NO_SKETCH = 0;

    public static final int NO_GROUP = 0;
    public static final int SKETCH_BITS = 25;
    public static final int GROUP_BITS = 6;

    /** Set in a sketch's last word. Each has its term's place above its factor, in millionths. */
    static final long LAST = Long.MIN_VALUE;

    // A term is a clause. A model's has the zone as its operand, and its key as the body.
    static final int TARGETING = 0;
    static final int MODEL = 1;

    final long[] words;
    final PriceGroup[] groups;

    private Factors(long[] words, List<PriceGroup> groups) {
        this.words = words;
        this.groups = groups.toArray(new PriceGroup[0]);
    }

    public boolean isEmpty() {
        return words.length == 0;
    }

    public boolean hasGroups() {
        return groups.length > 0;
    }

    /** The number of a sketch's group, or {@link #NO_GROUP}. */
    public int group(int sketch) {
        if (sketch == NO_SKETCH) {
            return NO_GROUP;
        }
        int first = term(words[sketch]);
        long model = Clauses.code(words[first]) == MODEL ? words[first + 1] : Kind.NO_KEY;
        int number = groups.length;
        while (number > NO_GROUP && groups[number - 1].model != model) {
            number--;
        }
        return number;
    }

    /** The most words that the campaign in a row can add. */
    public static int mostWords(long[] words, int row) {
        if (Pricer.isFixed(words, row)) {
            return 0;
        }
        int modifiers = Pricer.endOfModifiers(words, row) - Pricer.firstModifier(words, row);
        return Math.min(modifiers, Builder.MOST_MODIFIERS * (Builder.MOST_TERM_WORDS + 1));
    }

    static int term(long wordOfSketch) {
        return Clauses.high(wordOfSketch & ~LAST);
    }

    /** For one thread. */
    public static final class Builder {
        /** With the next, it limits what one campaign adds to the cost of each filing and of each bound. */
        private static final int MOST_MODIFIERS = 32;

        private static final int MOST_TERM_WORDS = 128;
        private static final int LAST_START = (1 << SKETCH_BITS) - (MOST_MODIFIERS + 1) * (MOST_TERM_WORDS + 1);

        /** Every imp judges the large groups, so each must have this many campaigns. */
        private static final int LARGE = 32;

        /** And one in this many of all that have a sketch. */
        private static final int LARGE_SHARE = 256;

        private final Clauses out = new Clauses();
        private final LongArrayList sketch = new LongArrayList();
        private final Long2IntOpenHashMap termsByHash = new Long2IntOpenHashMap();
        private final Long2ObjectOpenHashMap<PriceGroup> groupsByModel = new Long2ObjectOpenHashMap<>();
        private int campaigns;

        /** Returns the sketch of the campaign in this row. One that names deals has none, since no factor lowers an agreed price. */
        public int add(long[] words, int row) {
            if (Pricer.isFixed(words, row) || CampaignRules.namesDeals(words, row) || out.size() > LAST_START) {
                return NO_SKETCH;
            }
            sketch.clear();
            int clause = Pricer.firstModifier(words, row);
            for (int left = MOST_MODIFIERS; left > 0 && clause < Pricer.endOfModifiers(words, row); left--) {
                int to = Clauses.end(words, clause);
                if (to - clause <= MOST_TERM_WORDS && !Audience.namesDeals(words, clause + 1, to)) {
                    sketch.add(Clauses.pack(term(TARGETING, 0, words, clause + 1, to), Clauses.operand(words[clause])));
                }
                clause = to;
            }
            int model = Pricer.model(words, row);
            if (words[model] == Kind.NO_KEY && sketch.isEmpty()) {
                return NO_SKETCH;
            }
            groupsByModel
                    .computeIfAbsent(words[model], (long key) -> new PriceGroup(key))
                    .add(Pricer.zone(words, row), sketch);
            campaigns++;
            if (words[model] != Kind.NO_KEY) {
                sketch.add(0, Clauses.pack(term(MODEL, Pricer.zone(words, row), words, model, model + 1), 0));
            }
            for (int i = 0; i < sketch.size(); i++) {
                out.add(sketch.getLong(i) | (i == sketch.size() - 1 ? LAST : 0));
            }
            return out.size() - sketch.size();
        }

        public Factors build() {
            return new Factors(
                    Arrays.copyOf(out.words(), out.size()),
                    groupsByModel.values().stream()
                            .filter(group -> group.campaigns >= Math.max(LARGE, campaigns / LARGE_SHARE))
                            .sorted(Comparator.comparingInt(group -> -group.campaigns))
                            .limit((1 << GROUP_BITS) - 1)
                            .toList());
        }

        /** The place of the term with this body, which is added if it is new. */
        private int term(int code, int operand, long[] words, int from, int to) {
            long hash = Clauses.pack(operand, code);
            for (int at = from; at < to; at++) {
                hash = HashCommon.mix(hash + 1) + words[at];
            }
            int term = termsByHash.getOrDefault(hash, -1);
            if (term < 0 || !isSame(term, code, operand, words, from, to)) {
                term = out.open(code, operand);
                for (int at = from; at < to; at++) {
                    out.add(words[at]);
                }
                out.close(term);
                termsByHash.put(hash, term);
            }
            return term;
        }

        private boolean isSame(int term, int code, int operand, long[] words, int from, int to) {
            long[] known = out.words();
            return Clauses.code(known[term]) == code
                    && Clauses.operand(known[term]) == operand
                    && Arrays.equals(known, term + 1, Clauses.end(known, term), words, from, to);
        }
    }
}
