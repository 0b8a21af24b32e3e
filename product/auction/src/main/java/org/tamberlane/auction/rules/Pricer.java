package org.tamberlane.auction.rules;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Pricing;

/**
 * Works out what a campaign bids for an imp. A campaign whose price can fall below its {@code bid_cpm} ends its row with:
 *
 * <pre>
 * its paced price | its lowest one | its model | its zone | a clause for each modifier, with its factor as the operand and an {@link Audience} as the body
 * </pre>
 *
 * <p>An instance prices one campaign at a time, and is reused by one thread.
 */
public final class Pricer {
    private static final int PACED = 0;
    private static final int LEAST_PACED = 1;
    private static final int MODEL = 2;
    private static final int ZONE = 3;
    private static final int MODIFIERS = 4;

    private static final long MILLION = 1_000_000;

    /** Products are kept in thousandths of a nano-dollar, and rounded down to a price's six decimals only at the end. */
    private static final long PARTS_PER_NANO_USD = 1_000;

    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long UNKNOWN = -1;

    private final Opportunity opportunity;
    private Models models = Models.NONE;

    /** The price after the modifiers that name no deal, which is the same for all creatives. */
    private long sharedParts;

    private boolean hasModifiersOfDeals;

    Pricer(Opportunity opportunity) {
        this.opportunity = opportunity;
    }

    /** Ends the row that starts at word 0. */
    public static void write(Offer offer, Clauses out) {
        Pricing pricing = offer.pricing();
        if (pricing.equals(Pricing.FIXED)) {
            return;
        }
        int start = out.size();
        out.add(Long.MAX_VALUE);
        out.add(
                pricing.strategy() == Pricing.Strategy.FIXED
                        ? Long.MAX_VALUE
                        : pricing.minCpm().nanoUsd());
        out.add(Models.key(pricing.model()));
        out.add(Zones.number(offer.zoneRules()));
        for (Pricing.Modifier modifier : pricing.modifiers()) {
            int clause = out.open(0, modifier.factor().millionths());
            Audience.write(offer.withDetails(modifier.targeting(), List.of()), out);
            out.close(clause);
        }
        out.words()[CampaignRules.PRICING] = Clauses.pack(start, out.size());
    }

    /** Gives a row another paced price while threads read it. Returns the one in force, which is the largest number if the row has none. */
    public static long pace(long[] words, int row, long cpmNanoUsd) {
        if (isFixed(words, row)) {
            return Long.MAX_VALUE;
        }
        long paced = Math.max(cpmNanoUsd, words[start(words, row) + LEAST_PACED]);
        WORDS.setOpaque(words, start(words, row) + PACED, paced);
        return paced;
    }

    /** As {@link CampaignRules#cost} counts. */
    static int cost(long[] words, int row) {
        return (end(words, row) - start(words, row)) / 4;
    }

    @SuppressWarnings("ReferenceEquality")
    public void use(Models latest) {
        if (models != latest) { // Storing a reference costs a collector's barrier.
            models = latest;
        }
    }

    void startCampaign() {
        sharedParts = UNKNOWN;
    }

    /** The price for a fit that has its creative, its deal and the campaign's ceiling. At zero the campaign does not bid. */
    long cpmNanoUsd(long[] words, int row, Fit fit) {
        if (isFixed(words, row)) {
            return fit.cpmNanoUsd;
        }
        if (sharedParts == UNKNOWN) {
            long paced = (long) WORDS.getOpaque(words, start(words, row) + PACED);
            hasModifiersOfDeals = false;
            sharedParts = modified(PARTS_PER_NANO_USD * Math.min(fit.cpmNanoUsd, paced), words, row, Kind.NO_KEY);
        }
        long deal = fit.deal == Fit.NO_DEAL ? Kind.NO_KEY : opportunity.marketplace.deals.get(fit.deal).key;
        long parts = sharedParts;
        if (hasModifiersOfDeals && deal != Kind.NO_KEY) {
            parts = modified(parts, words, row, deal);
        }
        int start = start(words, row);
        if (words[start + MODEL] != Kind.NO_KEY) {
            // Without its table a campaign can't know its price.
            Model model = models.get(words[start + MODEL]);
            parts = model == null
                    ? 0
                    : times(parts, model.millionths(opportunity, Clauses.code(words[fit.ad]), fit, deal, (int)
                            words[start + ZONE]));
        }
        return parts / MILLION * (MILLION / PARTS_PER_NANO_USD);
    }

    /** Applies the matching modifiers that name this deal, or for no deal those that name none. */
    private long modified(long parts, long[] words, int row, long deal) {
        long product = parts;
        for (int clause = start(words, row) + MODIFIERS, to; clause < end(words, row); clause = to) {
            to = Clauses.end(words, clause);
            boolean namesDeals = Audience.namesDeals(words, clause + 1, to);
            hasModifiersOfDeals |= namesDeals;
            if ((namesDeals ? Audience.namesDeal(words, clause + 1, deal) : deal == Kind.NO_KEY)
                    && Audience.includes(words, clause + 1, to, opportunity)) {
                product = times(product, Clauses.operand(words[clause]));
            }
        }
        return product;
    }

    private static long times(long parts, int millionths) {
        return parts / MILLION * millionths + parts % MILLION * millionths / MILLION;
    }

    private static boolean isFixed(long[] words, int row) {
        return words[row + CampaignRules.PRICING] == 0;
    }

    private static int start(long[] words, int row) {
        return row + Clauses.high(words[row + CampaignRules.PRICING]);
    }

    private static int end(long[] words, int row) {
        return row + Clauses.low(words[row + CampaignRules.PRICING]);
    }
}
