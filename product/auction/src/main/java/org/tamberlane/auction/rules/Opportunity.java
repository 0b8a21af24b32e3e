package org.tamberlane.auction.rules;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.BillingIds;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Marketplace;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.ExchangeRules;
import org.tamberlane.campaign.Rates;

/** One imp with all that bears on it: its request, the exchange and the time. Reused by one thread. */
public final class Opportunity {

    public final BidRequest request;
    public Imp imp = new Imp();
    public Marketplace marketplace = new Marketplace();
    public long exchange;

    /** The exchange's, which a campaign's own replaces. */
    long seat;

    /** Whether some campaign may have a seat of its own at the exchange. */
    boolean hasOwnSeats;

    ExchangeRules rules = ExchangeRules.STANDARD;
    private Traits traits = new Traits();
    public final Conversion conversion = new Conversion();
    public long wallMillis;
    long latestShowingMillis;

    /** How many deals, formats and the like each creative may be compared with. */
    public int listed;

    final Work work;

    public final Pods pods;

    final Zones zones = new Zones();
    public final Pricer pricer = new Pricer(this);

    /** For the creative being tried. */
    final Fit trial = new Fit();

    public Opportunity(BidRequest request, Work work) {
        this.work = work;
        pods = new Pods(work);
        this.request = request;
    }

    /** Starts on the request last read. False if no bid can be made in the exchange's currency. */
    @SuppressWarnings("ReferenceEquality")
    public boolean open(ExchangeSettings settings, Traits ofCampaigns, Rates rates, long nowMillis) {
        if (rules != settings.rules() || traits != ofCampaigns) {
            rules = settings.rules();
            traits = ofCampaigns;
        }
        if (!request.takes(rules.currency()) || !conversion.start(rates, rules.currency())) {
            return false;
        }
        exchange = settings.nameKey();
        seat = settings.seatKey();
        hasOwnSeats = traits.hasSeat(exchange);
        wallMillis = nowMillis;
        pods.clear();
        if (!rules.readsMtype()) {
            request.keepFirstFormats();
        }
        request.convertFloors(conversion);
        request.setOwnCodes(settings.ownCodes());
        request.context.applyPrivacy(settings.privacy());
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    public void select(int place) {
        Imp next = request.imps.get(place);
        Marketplace ofNext = request.marketplace(next);
        if (imp != next || marketplace != ofNext) { // Storing a reference costs a collector's barrier.
            imp = next;
            marketplace = ofNext;
        }
        latestShowingMillis = next.latestShowingMillis(wallMillis);
        listed = ofNext.deals.size() + next.listedObjects() + pods.select(place, next);
    }

    /** See {@link CategoryList#relatesTo}. */
    boolean relates(CategoryList list, long category) {
        work.add(1 + list.costOf((int) category) / 2);
        return list.relatesTo((int) category);
    }

    /** Whether bids outside any deal are taken. */
    public boolean hasOpenAuction() {
        return !marketplace.dealsOnly && imp.floor.inDollars() && billingId(imp, null) != BillingIds.NONE_SHARED;
    }

    /** Whether the request takes the exchange's seat. */
    public boolean takesUsualSeat() {
        return request.isOpenTo(seat);
    }

    /** Whether a list of allowed seats may have some campaign's own. */
    public boolean mayTakeOwnSeat(KeySet allowed) {
        return hasOwnSeats && traits.hasSeat(exchange, allowed);
    }

    public boolean hasDealWithAgreedPrice() {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            if (request.auctionType(marketplace.deals.get(i)) == Deal.FIXED_PRICE) {
                return true;
            }
        }
        return false;
    }

    public boolean hasOpenDeal() {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            Deal deal = marketplace.deals.get(i);
            if (canPay(deal) && (deal.allowedSeats.allows(seat) || mayTakeOwnSeat(deal.allowedSeats))) {
                return true;
            }
        }
        return false;
    }

    /** The most that can be bid at this exchange within a price. */
    public long roundedDown(long cpmNanoUsd) {
        return conversion.roundedDown(cpmNanoUsd, rules.priceStepNanos());
    }

    public boolean billsByMarkup() {
        return rules.billingNotice() == ExchangeRules.BillingNotice.MARKUP;
    }

    boolean canPay(Deal deal) {
        return deal.floor.inDollars() && billingId(imp, deal) != BillingIds.NONE_SHARED;
    }

    /** See {@link BillingIds#choose}. A deal's list takes the place of its imp's. */
    public long billingId(Imp of, @Nullable Deal deal) {
        return (deal == null || deal.billingIds.isEmpty() ? of.billingIds : deal.billingIds).choose(rules.billingIds());
    }

    /** A price below which no bid is taken. */
    public long lowestFloorCpmNanoUsd() {
        boolean onlyImpFloor = marketplace.deals.size() == 0
                && !(imp.video.offered && imp.video.floor.dependsOnDuration())
                && !(imp.audio.offered && imp.audio.floor.dependsOnDuration());
        return onlyImpFloor ? Math.max(0, imp.floor.flatCpmNanoUsd) : 0;
    }
}
