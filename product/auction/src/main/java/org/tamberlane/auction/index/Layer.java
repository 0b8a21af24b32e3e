package org.tamberlane.auction.index;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Campaigns that were filed together, dearest first, less those that have been replaced since. Immutable. */
final class Layer<T> {
    final Postings postings;

    /** How many have not been replaced. */
    final int size;

    private final IndexedCampaign<T>[] byOrdinal;

    /** By ordinal, and close together, as a long list may have many to test. */
    private final long[] fingerprints;

    private final BitSet slots;
    private final long[] replacedSlots;

    @SuppressWarnings("unchecked")
    Layer(List<IndexedCampaign<T>> campaigns) {
        campaigns.sort((a, b) -> Long.compare(b.rank, a.rank));
        postings = new Postings(campaigns);
        size = campaigns.size();
        byOrdinal = (IndexedCampaign<T>[]) campaigns.toArray(new IndexedCampaign<?>[0]);
        fingerprints = new long[size];
        slots = new BitSet();
        replacedSlots = new long[0];
        for (int ordinal = 0; ordinal < size; ordinal++) {
            IndexedCampaign<T> campaign = byOrdinal[ordinal];
            fingerprints[ordinal] = campaign.fingerprints;
            slots.set(campaign.slot());
        }
    }

    private Layer(Layer<T> whole, BitSet replaced) {
        postings = whole.postings;
        byOrdinal = whole.byOrdinal;
        fingerprints = whole.fingerprints;
        slots = whole.slots;
        replacedSlots = replaced.toLongArray();
        size = byOrdinal.length - replaced.cardinality();
    }

    Layer<T> without(BitSet changedSlots) {
        if (!slots.intersects(changedSlots)) {
            return this;
        }
        BitSet replaced = BitSet.valueOf(replacedSlots);
        replaced.or(changedSlots);
        replaced.and(slots);
        return new Layer<>(this, replaced);
    }

    /** Adds those that have not been replaced. */
    void addTo(List<IndexedCampaign<T>> campaigns) {
        for (IndexedCampaign<T> campaign : byOrdinal) {
            if (!isReplaced(campaign.slot())) {
                campaigns.add(campaign);
            }
        }
    }

    /** Visits those in some slots that have not been replaced. */
    void forEachIn(BitSet someSlots, Consumer<IndexedCampaign<T>> visit) {
        if (slots.intersects(someSlots)) {
            for (IndexedCampaign<T> campaign : byOrdinal) {
                if (someSlots.get(campaign.slot()) && !isReplaced(campaign.slot())) {
                    visit.accept(campaign);
                }
            }
        }
    }

    int replacedCount() {
        return byOrdinal.length - size;
    }

    boolean isReplaced(int slot) {
        return Candidates.hasSlot(replacedSlots, slot);
    }

    IndexedCampaign<T> campaign(int ordinal) {
        return byOrdinal[ordinal];
    }

    long fingerprints(int ordinal) {
        return fingerprints[ordinal];
    }
}
