package org.tamberlane.auction.index;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.Marketplace;
import org.tamberlane.auction.request.Place;
import org.tamberlane.auction.rules.Opportunity;

/** A request as the index sees it: the keys to look up for all its imps, and the tests on a posting. Reused by one thread. */
final class RequestKeys {
    private final KeySet keys = new KeySet();
    private final Fingerprints fingerprints = new Fingerprints();

    /** Where every imp is in a private auction only the deals, which come first, are looked up. */
    private int countToLookUp;

    /** Pairs come last, and no fingerprint is of one. */
    private int countBeforePairs;

    private boolean fingerprintsMarked;
    private final long[] impSignatures = new long[Limits.IMPS];
    private long signature;

    void read(Opportunity opportunity) {
        BidRequest request = opportunity.request;
        Context context = request.context;
        Place place = context.place();
        fingerprintsMarked = false;
        keys.clear();
        boolean anyOpen = false;
        signature = 0;
        for (int i = 0; i < request.imps.size(); i++) {
            Imp imp = request.imps.get(i);
            opportunity.select(imp);
            impSignatures[i] = Signature.of(opportunity);
            signature |= impSignatures[i];
            anyOpen |= opportunity.hasOpenAuction();
            addDeals(imp.marketplace);
        }
        addDeals(request.sharedMarketplace);
        int dealCount = keys.size();
        keys.addAll(context.properties);
        keys.addAll(context.segments.ids);
        keys.add(place.city);
        keys.addAll(place.regions);
        keys.addAll(context.pageCategories.codes);
        keys.add(place.country);
        keys.add(context.operatingSystem);
        keys.add(opportunity.exchange);
        keys.add(IndexedCampaign.EVERYTHING);
        countBeforePairs = keys.size();
        for (int p = 0; p < context.properties.size(); p++) {
            for (int s = 0; s < context.segments.ids.size(); s++) {
                keys.add(IndexedCampaign.pair(context.properties.get(p), context.segments.ids.get(s)));
            }
        }
        countToLookUp = anyOpen ? keys.size() : dealCount;
    }

    /** The {@link Signature}s of all the imps together. */
    long signature() {
        return signature;
    }

    long signatureOf(int imp) {
        return impSignatures[imp];
    }

    int count() {
        return countToLookUp;
    }

    long get(int index) {
        return keys.get(index);
    }

    /** Whether a campaign's {@link Fingerprints} let it match. */
    boolean pass(long word) {

        if (!fingerprintsMarked) {
            fingerprints.mark(keys, countBeforePairs);
            fingerprintsMarked = true;
        }
        return fingerprints.anyMarked(word);
    }

    private void addDeals(Marketplace marketplace) {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            keys.add(marketplace.deals.get(i).key);
        }
    }
}
