package org.tamberlane.auction.rules;

import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;

/** Everything that decides whether one campaign may bid on an imp at a given price, money aside. Immutable. */
public final class CampaignRules {
    /** The {@link Clauses} of its {@link Audience}, and then an {@link Ad} for each creative. Not to be changed. */
    public final long[] words;

    /** That of its hours. */
    public final ZoneRules zone;

    final int firstAd;

    /** A campaign that names deals bids only through them, and one that names none only in the open auction. */
    private final boolean namesDeals;

    /** By creative, if any is native. */
    private final @Nullable NativeAssets @Nullable [] nativeAssets;

    public CampaignRules(Offer offer, Clauses scratch) {
        List<Creative> creatives = offer.creatives();
        scratch.clear();
        Audience.write(offer, scratch);
        firstAd = scratch.size();
        for (int i = 0; i < creatives.size(); i++) {
            Ad.write(creatives.get(i), scratch);
        }
        words = scratch.toArray();

        namesDeals = !offer.targeting().deals().isEmpty();
        zone = offer.targeting().hoursOfWeek().isEmpty() ? Schedule.ANY_ZONE : offer.zoneRules();
        nativeAssets = nativeAssets(creatives);
    }

    /** Where one of the {@link Audience}'s lists starts in the words, or -1 if the campaign has none such. */
    public int find(int list) {
        return Clauses.find(list, words, 0, firstAd);
    }

    /** Where its {@link Schedule} starts in the words, or -1 if it may always bid. */
    public int scheduleStart() {
        int clause = find(Audience.SCHEDULE);
        return clause < 0 ? -1 : clause + 1;
    }

    /** Roughly the most that {@link #match} can cost, in tens of nanoseconds. */
    public long cost(Opportunity opportunity) {
        return 4
                + (Math.min(firstAd, opportunity.request.context.segments.ids.size())
                                + (1L + opportunity.listed) * (words.length - firstAd))
                        / 64;
    }

    /** Whether the campaign may bid, and if so how. Each creative that fits has the same chance. */
    public boolean match(Opportunity opportunity, long cpmNanoUsd, SplittableRandom random, Fit fit) {
        if (!Audience.includes(words, firstAd, zone, opportunity)) {
            return false;
        }
        int fitting = 0;
        int chosenAd = 0;
        int chosenIndex = 0;
        int index = 0;
        for (int ad = firstAd; ad < words.length; ad = Clauses.end(words, ad), index++) {
            if (fits(ad, index, opportunity, cpmNanoUsd, fit) && (++fitting == 1 || random.nextInt(fitting) == 0)) {
                chosenAd = ad;
                chosenIndex = index;
            }
        }
        fit.creativeIndex = chosenIndex;
        // The fit describes the creative tried last.
        return fitting > 0 && (chosenIndex == index - 1 || fits(chosenAd, chosenIndex, opportunity, cpmNanoUsd, fit));
    }

    private boolean fits(int ad, int index, Opportunity opportunity, long cpmNanoUsd, Fit fit) {
        fit.cpmNanoUsd = cpmNanoUsd;
        return Ad.fits(words, ad, nativeAssets == null ? null : nativeAssets[index], opportunity, fit)
                && meetsTerms(ad, opportunity, fit);
    }

    private boolean meetsTerms(int ad, Opportunity opportunity, Fit fit) {
        fit.deal = null;
        fit.durationSeconds = Ad.durationSeconds(words, ad);
        if (!namesDeals) {
            return opportunity.hasOpenAuction() && meets(Ad.openFloorCpmNanoUsd(words, ad, opportunity.imp, fit), fit);
        }
        int deals = find(Audience.DEALS);
        for (int i = 0; i < opportunity.marketplace.deals.size(); i++) {
            Deal deal = opportunity.marketplace.deals.get(i);
            if (Arrays.binarySearch(words, deals + 1, Clauses.end(words, deals), deal.key) >= 0
                    && meetsDeal(deal, ad, opportunity, fit)) {
                fit.deal = deal;
                return true;
            }
        }
        return false;
    }

    /** A deal's floor takes the place of the imp's, which still holds for a deal that states none. */
    private boolean meetsDeal(Deal deal, int ad, Opportunity opportunity, Fit fit) {
        if (!deal.isOpenTo(opportunity.seat) || !Ad.isAmong(words, ad, deal.allowedAdvertisers)) {
            return false;
        }
        long floor = deal.floor.cpmNanoUsd(fit.durationSeconds);
        if (floor == Floor.UNSTATED) {
            return opportunity.imp.floor.inDollars
                    && meets(Ad.openFloorCpmNanoUsd(words, ad, opportunity.imp, fit), fit);
        }
        if (!meets(floor, fit)) {
            return false;
        }
        if (deal.auctionType == Deal.FIXED_PRICE && floor > 0) {
            fit.cpmNanoUsd = floor;
        }
        return true;
    }

    private static boolean meets(long floorCpmNanoUsd, Fit fit) {
        fit.floorCpmNanoUsd = floorCpmNanoUsd;
        return fit.cpmNanoUsd >= floorCpmNanoUsd;
    }

    private static @Nullable NativeAssets @Nullable [] nativeAssets(List<Creative> creatives) {
        @Nullable NativeAssets[] assets = null;
        for (int i = 0; i < creatives.size(); i++) {
            if (creatives.get(i).format() instanceof Creative.Native parts) {
                assets = assets != null ? assets : new NativeAssets[creatives.size()];
                assets[i] = new NativeAssets(parts.assets());
            }
        }
        return assets;
    }
}
