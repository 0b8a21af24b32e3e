package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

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

    /** By layer, and then by the number of a common model. */
    private double[] ofModels = {};

    public PriceBounds(Opportunity opportunity) {
        this.opportunity = opportunity;
    }

    public void startImp() {
        if (hasVerdicts) {
            Arrays.fill(verdicts, NO_VERDICT);
            hasVerdicts = false;
        }
    }

    /** Looks up a layer's common models for the imp, and returns the highest of their factors. */
    public double judgeCommonModels(Factors factors, int layer) {
        int first = layer << Factors.MODEL_BITS;
        if (first >= ofModels.length) {
            ofModels = Arrays.copyOf(ofModels, (layer + 1) << Factors.MODEL_BITS);
        }
        double highest = 0;
        for (int i = 0; i < factors.commonModels.length; i++) {
            Factors.Use use = factors.commonModels[i];
            Model model = opportunity.pricer.models().get(use.key);
            int millionths = model == null ? 0 : model.mostMillionths(opportunity, use.zones);
            ofModels[first + i + 1] = Math.min(1, MARGIN * millionths * MILLIONTH);
            highest = Math.max(highest, ofModels[first + i + 1]);
        }
        return highest;
    }

    /** By its model alone, once the layer's have been judged. */
    public double ofModel(int layer, int commonModel) {
        return commonModel == Factors.NOT_COMMON ? 1 : ofModels[layer << Factors.MODEL_BITS | commonModel];
    }

    /** By all its terms, which mostly gives its very price. */
    public double ofSketch(Factors factors, int layer, int sketch) {
        double product = MARGIN;
        int at = sketch;
        long word;
        do {
            word = factors.words[at++];
            product *= Math.max(verdict(factors.words, layer, Factors.term(word)), Clauses.low(word)) * MILLIONTH;
        } while ((word & Factors.LAST) == 0);
        opportunity.work.addScanned(2 * (at - sketch));
        return product;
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
        return model == null ? 0 : model.mostMillionths(opportunity, Clauses.operand(words[term]));
    }
}
