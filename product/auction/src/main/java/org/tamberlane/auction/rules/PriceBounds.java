package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.tamberlane.auction.key.Kind;

/**
 * Says from the {@link Factors} of each of the index's layers the most that a campaign's ceiling is multiplied by for the selected imp.
 * It remembers its verdicts, so campaigns that share a term have it judged once an imp. Reused by one thread.
 */
public final class PriceBounds {
    private static final int MILLION = 1_000_000;
    private static final double MILLIONTH = 1e-6;

    /** Outweighs the rounding of doubles, and adds less than a millionth of a dollar to any price. */
    private static final double MARGIN = 1 + 1e-12;

    private static final int VERDICTS = 256;
    private static final int FACTOR_BITS = 20;
    private static final long NO_VERDICT = -1;

    private final Opportunity opportunity;

    /** Each has a layer's number, a term, and the highest factor that the term leaves, in millionths. */
    private final long[] verdicts = new long[VERDICTS];

    private boolean hasVerdicts = true;

    /** By layer, and then by the number of a group. */
    private double[] ofGroups = {};

    /** The keys to look up in the models of one layer's groups. */
    private final LongArrayList keys = new LongArrayList();

    /** Where those of each group start, and where the last end. */
    private final int[] firstKeys = new int[1 << Factors.GROUP_BITS];

    private boolean areFetched;

    private final LongArrayList keysOfTerm = new LongArrayList();
    private final IntArrayList zoneOfTerm = IntArrayList.of(0);

    /** Keeps the compiler from dropping reads that are made only to fetch their memory. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    public PriceBounds(Opportunity opportunity) {
        this.opportunity = opportunity;
    }

    public void startImp() {
        if (hasVerdicts) {
            Arrays.fill(verdicts, NO_VERDICT);
            hasVerdicts = false;
        }
    }

    /** Judges a layer's groups for the imp, and returns the highest of their factors. */
    public double judgeGroups(Factors factors, int layer) {
        int first = layer << Factors.GROUP_BITS;
        if (first >= ofGroups.length) {
            ofGroups = Arrays.copyOf(ofGroups, (layer + 1) << Factors.GROUP_BITS);
        }
        if (!areFetched) {
            fetchGroups(factors);
        }
        areFetched = false;
        double highest = 0;
        for (int i = 0; i < factors.groups.length; i++) {
            ofGroups[first + i + 1] = Math.min(1, judgeGroup(factors, i, layer));
            highest = Math.max(highest, ofGroups[first + i + 1]);
        }
        return highest;
    }

    /** By its group alone, once the layer's have been judged. */
    public double ofGroup(int layer, int group) {
        return group == Factors.NO_GROUP ? 1 : ofGroups[layer << Factors.GROUP_BITS | group];
    }

    /** By all its terms, which mostly gives its very price. */
    public double ofSketch(Factors factors, int layer, int sketch) {
        double product = MARGIN;
        int at = sketch;
        long word;
        do {
            word = factors.words[at++];
            product *= factor(word, factors.words, layer);
        } while ((word & Factors.LAST) == 0);
        opportunity.work.addScanned(2 * (at - sketch));
        return product;
    }

    /** Starts on the layer that {@link #judgeGroups} gets next. Each step is taken for all groups, whose cache misses then overlap. */
    public void fetchGroups(Factors factors) {
        areFetched = true;
        PriceGroup[] groups = factors.groups;
        Models models = opportunity.pricer.models();
        keys.clear();
        for (int i = 0; i < groups.length; i++) {
            Model model = models.get(groups[i].model);
            if (model != null) {
                model.addKeys(opportunity, groups[i].zones, keys);
            }
            firstKeys[i + 1] = keys.size();
        }
        long sum = 0;
        for (int i = 0; i < groups.length; i++) {
            Model model = models.get(groups[i].model);
            sum += model == null ? 0 : model.fetch(keys, firstKeys[i], firstKeys[i + 1]);
        }
        fetched = sum;
        opportunity.work.add(keys.size());
    }

    private double judgeGroup(Factors factors, int place, int layer) {
        PriceGroup group = factors.groups[place];
        double product = MARGIN;
        if (group.model != Kind.NO_KEY) {
            Model model = opportunity.pricer.models().get(group.model);
            product *=
                    model == null ? 0 : model.mostMillionths(keys, firstKeys[place], firstKeys[place + 1]) * MILLIONTH;
        }
        for (int i = 0; i < group.shared.size(); i++) {
            product *= factor(group.shared.getLong(i), factors.words, layer);
        }
        opportunity.work.addScanned(2 * group.shared.size());
        return product;
    }

    private double factor(long wordOfSketch, long[] words, int layer) {
        return Math.max(verdict(words, layer, Factors.term(wordOfSketch)), Clauses.low(wordOfSketch)) * MILLIONTH;
    }

    private int verdict(long[] words, int layer, int term) {
        int place = HashCommon.mix(term + layer) & (VERDICTS - 1);
        long name = Clauses.pack(layer, term);
        if (verdicts[place] >>> FACTOR_BITS != name) {
            verdicts[place] = name << FACTOR_BITS | judge(words, term);
            hasVerdicts = true;
        }
        return (int) verdicts[place] & ((1 << FACTOR_BITS) - 1);
    }

    /** Zero for a modifier that applies, which leaves each campaign its own factor. */
    private int judge(long[] words, int term) {
        int to = Clauses.end(words, term);
        opportunity.work.add(1 + (to - term) / 4);
        if (Clauses.code(words[term]) == Factors.TARGETING) {
            return Audience.modifierApplies(words, term + 1, to, opportunity) ? 0 : MILLION;
        }
        Model model = opportunity.pricer.models().get(words[term + 1]);
        if (model == null) {
            return 0;
        }
        keysOfTerm.clear();
        zoneOfTerm.set(0, Clauses.operand(words[term]));
        model.addKeys(opportunity, zoneOfTerm, keysOfTerm);
        opportunity.work.add(keysOfTerm.size());
        return model.mostMillionths(keysOfTerm, 0, keysOfTerm.size());
    }
}
