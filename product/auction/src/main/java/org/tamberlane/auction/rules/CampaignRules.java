package org.tamberlane.auction.rules;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.campaign.Offer;

/** Everything that decides whether one campaign may bid on an imp, money aside. Immutable. */
public final class CampaignRules {
    public final long cpmNanos;
    public final Audience audience;

    /** A campaign that names deals bids only through them, and one that names none only in the open auction. */
    public final long[] deals;

    private final Ad[] ads;

    public CampaignRules(Offer offer) {
        cpmNanos = offer.bidCpm().nanos();
        audience = new Audience(offer);
        deals = Kind.DEAL.keys(offer.targeting().deals());
        ads = new Ad[offer.creatives().size()];
        Arrays.setAll(ads, i -> Ad.of(offer.creatives().get(i)));
    }

    /** Whether the campaign may bid, and if so how. Each creative that fits has the same chance. */
    public boolean match(Opportunity opportunity, SplittableRandom random, Fit fit) {
        if (!audience.includes(opportunity)) {
            return false;
        }
        int fitting = 0;
        int chosen = 0;
        for (int i = 0; i < ads.length; i++) {
            if (fits(ads[i], opportunity, fit)) {
                fitting++;
                chosen = fitting == 1 || random.nextInt(fitting) == 0 ? i : chosen;
            }
        }
        fit.creativeIndex = chosen;
        return fitting > 0 && (ads.length == 1 || fits(ads[chosen], opportunity, fit));
    }

    private boolean fits(Ad ad, Opportunity opportunity, Fit fit) {
        return ad.fits(opportunity, fit) && meetsTerms(ad, opportunity, fit);
    }

    private boolean meetsTerms(Ad ad, Opportunity opportunity, Fit fit) {
        fit.cpmNanos = cpmNanos;
        fit.deal = null;
        if (deals.length == 0) {
            return opportunity.hasOpenAuction() && cpmNanos >= ad.openFloorCpmNanos(opportunity.imp);
        }
        for (int i = 0; i < opportunity.marketplace.deals.size(); i++) {
            Deal deal = opportunity.marketplace.deals.get(i);
            if (Arrays.binarySearch(deals, deal.key) >= 0 && meetsDeal(deal, ad, opportunity, fit)) {
                fit.deal = deal;
                return true;
            }
        }
        return false;
    }

    /** A deal's floor takes the place of the imp's, which still holds for a deal that states none. */
    private boolean meetsDeal(Deal deal, Ad ad, Opportunity opportunity, Fit fit) {
        if (!deal.isOpenTo(opportunity.seat) || !ad.isAmong(deal.allowedAdvertisers)) {
            return false;
        }
        long floor = deal.floor.cpmNanos(ad.durationSeconds());
        if (floor == Floor.UNSTATED) {
            return opportunity.imp.floor.inDollars && cpmNanos >= ad.openFloorCpmNanos(opportunity.imp);
        }
        if (cpmNanos < floor) {
            return false;
        }
        if (deal.fixedPrice && floor > 0) {
            fit.cpmNanos = floor;
        }
        return true;
    }
}
