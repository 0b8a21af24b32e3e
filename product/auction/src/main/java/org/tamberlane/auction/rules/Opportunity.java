package org.tamberlane.auction.rules;

import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Marketplace;
import org.tamberlane.auction.settings.ExchangeSettings;

/** One imp with all that bears on it: its request, the exchange and the time. Reused by one thread. */
public final class Opportunity {

    public final BidRequest request;
    public Imp imp = new Imp();
    public Marketplace marketplace = new Marketplace();
    public long exchange;
    public long seat;
    public long wallMillis;
    long latestShowingMillis;

    /** How many deals, formats and the like each creative may be compared with. */
    public int listed;

    /** Comparisons of categories since {@link CampaignRules#cost} last counted them. */
    long comparisons;

    public final Pods pods = new Pods();

    final Zones zones = new Zones();
    final Pricer pricer = new Pricer(this);

    /** For the creative being tried. */
    final Fit trial = new Fit();

    public Opportunity(BidRequest request) {
        this.request = request;
    }

    /** Starts on the request last read. */
    public void open(ExchangeSettings settings, long nowMillis) {
        exchange = settings.nameKey();
        seat = settings.seatKey();
        wallMillis = nowMillis;
        comparisons = 0;
        pods.clear();
        request.convertFloors();
        request.setOwnCodes(settings.ownCodes());
        request.context.applyPrivacy(settings.privacy());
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
        comparisons += 1 + list.costOf((int) category);
        return list.relatesTo((int) category);
    }

    /** Whether bids outside any deal are taken. */
    public boolean hasOpenAuction() {
        return !marketplace.dealsOnly && imp.floor.inDollars();
    }

    public boolean hasOpenDeal() {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            if (marketplace.deals.get(i).isOpenTo(seat)) {
                return true;
            }
        }
        return false;
    }

    /** A price below which no bid is taken. */
    public long lowestFloorCpmNanoUsd() {
        boolean onlyImpFloor = marketplace.deals.size() == 0
                && !(imp.video.offered && imp.video.floor.dependsOnDuration())
                && !(imp.audio.offered && imp.audio.floor.dependsOnDuration());
        return onlyImpFloor ? Math.max(0, imp.floor.flatCpmNanoUsd) : 0;
    }
}
