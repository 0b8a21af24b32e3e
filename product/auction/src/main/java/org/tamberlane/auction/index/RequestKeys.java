package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Marketplace;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.Opportunity;

/** A request as the index sees it: the keys to look up for all its imps. Reused by one thread. */
final class RequestKeys {
    private static final int FINGERPRINTED = (1 << Anchors.NO_LIST) - 1 - (1 << Audience.AUDIENCES);

    private final Opportunity opportunity;
    private final LongArrayList keys = new LongArrayList();
    private final KeySet deals = new KeySet();
    private final LongArrayList allKeys = new LongArrayList();
    private final Fingerprints fingerprints = new Fingerprints();
    private boolean fingerprintsMarked;

    RequestKeys(Opportunity opportunity) {
        this.opportunity = opportunity;
    }

    /** Takes only the sorts of {@link Anchors} that are in use, so that the others need not even be decoded. */
    void read(int sorts) {
        BidRequest request = opportunity.request;
        fingerprintsMarked = false;
        keys.clear();
        if (has(sorts, Audience.DEALS)) {
            addDeals(request);
        }
        boolean anyOpen = false;
        for (int i = 0; i < request.imps.size(); i++) {
            Imp imp = request.imps.get(i);
            anyOpen |= !request.marketplace(imp).dealsOnly;
        }
        if (anyOpen) {
            addOthers(sorts, keys);
        }
    }

    int count() {
        return keys.size();
    }

    long get(int index) {
        return keys.elements()[index];
    }

    /** Whether a campaign's {@link Fingerprints} let it match. */
    boolean pass(long word) {
        if (!fingerprintsMarked) {
            allKeys.clear();
            addOthers(FINGERPRINTED, allKeys);
            fingerprints.mark(allKeys);
            fingerprintsMarked = true;
        }
        return fingerprints.anyMarked(word);
    }

    private void addOthers(int sorts, LongArrayList to) {
        Audience.addKeys(sorts, opportunity, to);
        KeySet properties = opportunity.request.context.properties;
        KeySet segments = opportunity.request.context.segments.ids;
        for (int p = 0; has(sorts, Anchors.PAIRS) && p < properties.size(); p++) {
            for (int s = 0; s < segments.size(); s++) {
                to.add(Anchors.pair(properties.get(p), segments.get(s)));
            }
        }
        if (has(sorts, Anchors.NO_LIST)) {
            to.add(Anchors.EVERYTHING);
        }
    }

    private void addDeals(BidRequest request) {
        deals.clear();
        for (int i = 0; i < request.imps.size(); i++) {
            addDeals(request.imps.get(i).marketplace);
        }
        addDeals(request.sharedMarketplace);
        deals.addTo(keys);
    }

    private void addDeals(Marketplace marketplace) {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            deals.add(marketplace.deals.get(i).key);
        }
    }

    private static boolean has(int sorts, int sort) {
        return (sorts >>> sort & 1) != 0;
    }
}
