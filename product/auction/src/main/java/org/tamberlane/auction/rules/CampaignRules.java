package org.tamberlane.auction.rules;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.campaign.Offer;

/**
 * Everything that decides whether one campaign may bid on an imp, and at what price, money aside. It starts the campaign's
 * <em>row</em>, which is a range of a {@code long[]}:
 *
 * <pre>
 * revision | where the ads and the pricing lie | flight | the {@link Audience}'s {@link Clauses} | an {@link Ad} for each creative | their texts | the {@link Pricer}'s words
 * </pre>
 */
public final class CampaignRules {
    static final int PRICING = 2;

    private static final int FLIGHT = 3;
    private static final int HEADER_WORDS = FLIGHT + Schedule.FLIGHT_WORDS;
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private CampaignRules() {}

    /** Starts a row at word 0, and writes all but its texts. */
    public static void write(Offer offer, List<String> crids, long revision, Clauses out) {
        out.clear();
        for (int i = 0; i < HEADER_WORDS; i++) {
            out.add(0);
        }
        revise(out.words(), 0, revision, offer);
        Audience.write(offer, out);
        Seats.write(offer, out);
        int firstAd = out.size();
        for (int i = 0; i < crids.size(); i++) {
            Ad.write(offer.creatives().get(i), crids.get(i), out);
        }
        out.words()[1] = Clauses.pack(firstAd, out.size());
    }

    /**
     * Gives a row another flight while threads read it. The revision comes last, and {@link #match} reads it first. So a bid that
     * names the new revision has met the new flight, and the wallet refuses one that names the old once the edit is in force.
     */
    public static void revise(long[] words, int row, long revision, Offer outline) {
        Schedule.setFlight(words, flight(row), outline);
        WORDS.setRelease(words, row, revision);
    }

    public static int flight(int row) {
        return row + FLIGHT;
    }

    public static int audience(int row) {
        return row + HEADER_WORDS;
    }

    public static int firstAd(long[] words, int row) {
        return row + Clauses.high(words[row + 1]);
    }

    public static boolean namesDeals(long[] words, int row) {
        return Audience.namesDeals(words, audience(row), firstAd(words, row));
    }

    /** Where the ads end. */
    public static int texts(long[] words, int row) {
        return row + Clauses.low(words[row + 1]);
    }

    /** Where one of the {@link Audience}'s clauses starts, or -1 if the campaign has none such. */
    public static int find(int code, long[] words, int row) {
        return Clauses.find(code, words, audience(row), firstAd(words, row));
    }

    /** Roughly the most that {@link #match} can cost, in tens of nanoseconds, with what the last one's categories did. */
    public static long cost(long[] words, int row, Opportunity opportunity) {
        int firstAd = firstAd(words, row);
        long ofAudience = Math.min(firstAd - row, opportunity.request.context.segments.ids.size());
        long ofCategories = opportunity.comparisons / 2;
        opportunity.comparisons = 0;
        return 4
                + Pricer.cost(words, row)
                + ofCategories
                + (ofAudience + (1L + opportunity.listed) * (texts(words, row) - firstAd)) / 64;
    }

    /** Whether the campaign may bid, and if so how, at no more than a ceiling. The creatives that fit share by their weights. */
    public static boolean match(
            long[] words, int row, Opportunity opportunity, long cpmNanoUsd, SplittableRandom random, Fit fit) {
        int firstAd = firstAd(words, row);
        fit.revision = (long) WORDS.getAcquire(words, row);
        if (!Schedule.isInFlight(words, flight(row), opportunity.wallMillis, opportunity.latestShowingMillis)
                || !Audience.includes(words, audience(row), firstAd, opportunity)
                || !opportunity.request.isOpenTo(Seats.key(words, row, opportunity))) {
            return false;
        }
        int weights = 0;
        int index = 0;
        Fit trial = opportunity.trial;
        opportunity.pricer.startCampaign();
        for (int ad = firstAd, end = texts(words, row); ad < end; ad = Clauses.end(words, ad), index++) {
            trial.cpmNanoUsd = cpmNanoUsd;
            trial.ad = ad;
            if (Ad.fits(words, ad, opportunity, trial)
                    && opportunity.pods.admit(words, ad)
                    && meetsTerms(words, row, ad, opportunity, trial)) {
                int weight = ServingRules.weight(words, ad);
                weights += weight;
                if (weights == weight || random.nextInt(weights) < weight) {
                    fit.setCreative(index, ad, trial);
                }
            }
        }
        return weights > 0;
    }

    /** A campaign that names deals bids only through them, and one that names none only in the open auction. */
    private static boolean meetsTerms(long[] words, int row, int ad, Opportunity opportunity, Fit fit) {
        fit.deal = Fit.NO_DEAL;
        fit.priceIsAgreed = false;
        fit.durationSeconds = Ad.durationSeconds(words, ad);

        if (!namesDeals(words, row)) {
            return opportunity.hasOpenAuction()
                    && meets(Ad.openFloorCpmNanoUsd(words, ad, opportunity.imp, fit), words, row, opportunity, fit);
        }
        for (int i = 0; i < opportunity.marketplace.deals.size(); i++) {
            Deal deal = opportunity.marketplace.deals.get(i);
            fit.deal = i;
            if (Audience.namesDeal(words, audience(row), deal.key)
                    && meetsDeal(deal, words, row, ad, opportunity, fit)) {
                return true;
            }
        }
        return false;
    }

    /** A deal's floor takes the place of the imp's, which still holds for a deal that states none. */
    private static boolean meetsDeal(Deal deal, long[] words, int row, int ad, Opportunity opportunity, Fit fit) {
        if (!opportunity.canPay(deal)
                || !deal.allowedSeats.allows(Seats.key(words, row, opportunity))
                || !Ad.isAmong(words, ad, deal.allowedAdvertisers)) {
            return false;
        }
        long floor = deal.floor.cpmNanoUsd(fit.durationSeconds);
        if (floor == Floor.UNSTATED) {
            return opportunity.imp.floor.inDollars()
                    && meets(Ad.openFloorCpmNanoUsd(words, ad, opportunity.imp, fit), words, row, opportunity, fit);
        }
        if (opportunity.request.auctionType(deal) != Deal.FIXED_PRICE) {
            return meets(floor, words, row, opportunity, fit);
        }
        long agreed = opportunity.conversion.roundedUp(floor, opportunity.rules.priceStepNanos());
        fit.priceIsAgreed = agreed <= fit.cpmNanoUsd && setPrice(agreed, floor, opportunity, fit);
        return fit.priceIsAgreed;
    }

    /** Whether the campaign's own price meets a floor. Until it does, the fit keeps the ceiling. */
    private static boolean meets(long floorCpmNanoUsd, long[] words, int row, Opportunity opportunity, Fit fit) {
        return fit.cpmNanoUsd >= floorCpmNanoUsd
                && setPrice(opportunity.pricer.cpmNanoUsd(words, row, fit), floorCpmNanoUsd, opportunity, fit);
    }

    private static boolean setPrice(long mostNanoUsd, long floorCpmNanoUsd, Opportunity opportunity, Fit fit) {
        long cpmNanoUsd = opportunity.conversion.roundedDown(mostNanoUsd, opportunity.rules.priceStepNanos());
        // A bid of nothing would reserve nothing, and no budget would limit it.
        if (!opportunity.conversion.canBid(cpmNanoUsd) || cpmNanoUsd < floorCpmNanoUsd) {
            return false;
        }
        fit.cpmNanoUsd = cpmNanoUsd;
        fit.floorCpmNanoUsd = floorCpmNanoUsd;
        return true;
    }
}
