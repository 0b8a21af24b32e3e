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
    private static final int USUAL_AD_WORDS = 256;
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

    /** Whether it may take long to match, or bid far under its bound. */
    public static boolean isCostly(long[] words, int row) {
        return Pricer.hasFactors(words, row) || texts(words, row) - firstAd(words, row) > USUAL_AD_WORDS;
    }

    /** Roughly what {@link #match} costs, in units of {@link Work}, beside what it counts as it goes. */
    public static long cost(long[] words, int row, Opportunity opportunity) {
        int firstAd = firstAd(words, row);
        long ofAudience = Math.min(firstAd - row, opportunity.request.context.segments.ids.size());
        return 4 + (ofAudience + texts(words, row) - firstAd) / 64;
    }

    /**
     * Whether the campaign may bid, and if so how, within the fit's ceiling and with a creative that it has not ruled out. The
     * creatives that fit share by their weights. False if the time runs out.
     */
    public static boolean match(long[] words, int row, Opportunity opportunity, SplittableRandom random, Fit fit) {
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
        trial.ceilingCpmNanoUsd = fit.ceilingCpmNanoUsd;
        opportunity.pricer.startCampaign();
        for (int ad = firstAd, end = texts(words, row);
                ad < end && !opportunity.work.isOutOfTime();
                ad = Clauses.end(words, ad), index++) {
            if (!fit.mayUse(index, Ad.format(words, ad))) {
                continue;
            }
            opportunity.work.add((long) opportunity.listed * (Clauses.end(words, ad) - ad) / 64);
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
        return weights > 0 && !opportunity.work.isOutOfTime();
    }

    private static boolean meetsTerms(long[] words, int row, int ad, Opportunity opportunity, Fit fit) {
        fit.cpmNanoUsd = 0;
        fit.priceIsAgreed = false;
        fit.durationSeconds = Ad.durationSeconds(words, ad);
        tryMarkets(words, row, ad, opportunity, fit);
        if (opportunity.pricer.pricesSizes(words, row) && fit.width != 0) {
            tryOtherSizes(words, row, ad, opportunity, fit);
        }
        return fit.cpmNanoUsd > 0;
    }

    /** The fit keeps its size, unless another that the imp takes gets a higher price. */
    private static void tryOtherSizes(long[] words, int row, int ad, Opportunity opportunity, Fit fit) {
        long first = Clauses.pack(fit.width, fit.height);
        long best = first;
        int sizes = Ad.sizes(words, ad);
        for (int at = sizes + 1, end = Clauses.end(words, sizes);
                at < end && fit.mayRiseInAuction() && !opportunity.work.isOutOfTime();
                at++) {
            fit.setSize(words[at]);
            if (words[at] != first && Ad.takesSize(words, ad, opportunity.imp, fit)) {
                opportunity.work.add(1 + opportunity.listed / 16);
                long before = fit.cpmNanoUsd;
                tryMarkets(words, row, ad, opportunity, fit);
                best = fit.cpmNanoUsd > before ? words[at] : best;
            }
        }
        fit.setSize(best);
    }

    /**
     * A campaign that names deals bids only through them, and one that names none only in the open auction. Of several deals it
     * takes the highest agreed price, and with none the highest of its own.
     */
    private static void tryMarkets(long[] words, int row, int ad, Opportunity opportunity, Fit fit) {
        long openFloor = Ad.openFloorCpmNanoUsd(words, ad, opportunity.imp, fit);
        if (namesDeals(words, row)) {
            for (int i = 0; i < opportunity.marketplace.deals.size() && !opportunity.work.isOutOfTime(); i++) {
                tryDeal(i, openFloor, words, row, opportunity, fit);
            }
        } else if (opportunity.hasOpenAuction()) {
            tryAuction(Fit.NO_DEAL, openFloor, words, row, opportunity, fit);
        }
    }

    /** A deal's floor takes the place of the imp's, which still holds for a deal that states none. */
    private static void tryDeal(int place, long openFloor, long[] words, int row, Opportunity opportunity, Fit fit) {
        Deal deal = opportunity.marketplace.deals.get(place);
        boolean isFixed = opportunity.request.auctionType(deal) == Deal.FIXED_PRICE;
        if (!(isFixed || fit.mayRiseInAuction())
                || !Audience.namesDeal(words, audience(row), deal.key)
                || !opportunity.canPay(deal)
                || !deal.allowedSeats.allows(Seats.key(words, row, opportunity))
                || !Ad.isAmong(words, fit.ad, deal.allowedAdvertisers)) {
            return;
        }
        opportunity.work.add(1 + deal.floor.ranges.size() / 16);
        long floor = deal.floor.cpmNanoUsd(fit.durationSeconds);
        if (floor == Floor.UNSTATED) {
            if (opportunity.imp.floor.inDollars()) {
                tryAuction(place, openFloor, words, row, opportunity, fit);
            }
        } else if (!isFixed) {
            tryAuction(place, floor, words, row, opportunity, fit);
        } else {
            long agreed = opportunity.conversion.roundedUp(floor, opportunity.rules.priceStepNanos());
            if (agreed <= fit.ceilingCpmNanoUsd
                    && (!fit.priceIsAgreed || agreed > fit.cpmNanoUsd)
                    && opportunity.conversion.canBid(agreed)) {
                fit.setTerms(place, agreed, floor, true);
            }
        }
    }

    /** Takes the campaign's own price, if that meets the floor and is the best so far. */
    private static void tryAuction(int deal, long floor, long[] words, int row, Opportunity opportunity, Fit fit) {
        if (floor <= fit.ceilingCpmNanoUsd && fit.mayRiseInAuction()) {
            long price = opportunity.roundedDown(opportunity.pricer.cpmNanoUsd(words, row, fit, deal));
            // A bid of nothing would reserve nothing, and no budget would limit it.
            if (price >= floor && price > fit.cpmNanoUsd && opportunity.conversion.canBid(price)) {
                fit.setTerms(deal, price, floor, false);
            }
        }
    }
}
