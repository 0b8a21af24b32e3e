package org.tamberlane.auction.index;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.Opportunity;

/** An imp as the index sees it: the keys to look up, and the tests on a posting. Reused by one thread. */
final class ImpKeys {
    private static final int ALL_SORTS = (1 << (IndexedCampaign.PAIRS + 1)) - 1;

    private final Fingerprints fingerprints = new Fingerprints();
    private long[] keys = new long[32];
    private int count;

    private @Nullable Opportunity opportunity;
    private boolean fingerprintsMarked;
    private long signature;

    /** Gathers only the keys of these sorts, as no campaign is filed under the others. */
    void read(Opportunity next, int anchorSorts) {
        opportunity = next;
        signature = Signature.of(next.imp, next.request.context);
        fingerprintsMarked = false;
        count = 0;
        add(next, next.hasOpenAuction() ? anchorSorts : anchorSorts & 1 << Audience.DEALS);
    }

    int count() {
        return count;
    }

    long get(int index) {
        return keys[index];
    }

    boolean mayMatch(Layer<?> layer, int posting) {
        long campaign = layer.postings.signature(posting);
        if (!Signature.overlap(campaign, signature)) {
            return false;
        }
        if ((campaign & Signature.HAS_FINGERPRINTS) == 0) {
            return true;
        }
        if (!fingerprintsMarked) {
            int lookedUp = count;
            add(Objects.requireNonNull(opportunity), ~(1 << IndexedCampaign.PAIRS));
            fingerprints.mark(keys, lookedUp, count);
            count = lookedUp;
            fingerprintsMarked = true;
        }
        return fingerprints.anyMarked(layer.fingerprints(layer.postings.ordinal(posting)));
    }

    private void add(Opportunity source, int sorts) {
        Context context = source.request.context;
        for (int left = sorts & ALL_SORTS; left != 0; left &= left - 1) {
            switch (Integer.numberOfTrailingZeros(left)) {
                case Audience.DEALS -> {
                    for (int i = 0; i < source.marketplace.deals.size(); i++) {
                        add(source.marketplace.deals.get(i).key);
                    }
                }
                case Audience.PROPERTIES -> add(context.properties);
                case Audience.SEGMENTS -> add(context.segments);
                case Audience.CITIES -> add(context.place().city);
                case Audience.REGIONS -> add(context.place().regions);
                case Audience.CATEGORIES -> add(context.categories);
                case Audience.COUNTRIES -> add(context.place().country);
                case Audience.OPERATING_SYSTEMS -> add(context.operatingSystem);
                case IndexedCampaign.UNTARGETED -> add(IndexedCampaign.EVERYTHING);
                default -> addPairs(context.properties, context.segments);
            }
        }
    }

    private void addPairs(KeySet properties, KeySet segments) {
        segments.removeRepeatsIfLong();
        for (int p = 0; p < properties.size(); p++) {
            for (int s = 0; s < segments.size(); s++) {
                add(IndexedCampaign.pair(properties.get(p), segments.get(s)));
            }
        }
    }

    private void add(KeySet set) {
        set.removeRepeatsIfLong();
        for (int i = 0; i < set.size(); i++) {
            add(set.get(i));
        }
    }

    private void add(long key) {
        if (count == keys.length) {
            keys = Arrays.copyOf(keys, 2 * count);
        }
        keys[count] = key;
        count += key == Kind.NO_KEY ? 0 : 1;
    }
}
