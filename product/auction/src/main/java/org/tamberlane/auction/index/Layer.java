package org.tamberlane.auction.index;

import java.util.BitSet;
import java.util.List;

/** Campaigns that were filed together, dearest first, less those that have been replaced since. Immutable. */
final class Layer<T> {
    private static final int SUMMARY_WORDS = 3;

    final Postings postings;

    /** How many have not been replaced. */
    final int size;

    private final IndexedCampaign<T>[] byOrdinal;

    /** Each campaign's rank, signature and fingerprints, close together, as most are ruled out on these alone. */
    private final long[] summaries;

    private final BitSet slots;
    private final long[] replacedSlots;

    @SuppressWarnings("unchecked")
    Layer(List<IndexedCampaign<T>> campaigns) {
        campaigns.sort((a, b) -> Long.compare(b.rank, a.rank));
        postings = new Postings(campaigns);
        size = campaigns.size();
        byOrdinal = (IndexedCampaign<T>[]) campaigns.toArray(new IndexedCampaign<?>[0]);
        summaries = new long[SUMMARY_WORDS * size];
        slots = new BitSet();
        replacedSlots = new long[0];
        for (int ordinal = 0; ordinal < size; ordinal++) {
            IndexedCampaign<T> campaign = byOrdinal[ordinal];
            summaries[SUMMARY_WORDS * ordinal] = campaign.rank;
            summaries[SUMMARY_WORDS * ordinal + 1] = campaign.signature;
            summaries[SUMMARY_WORDS * ordinal + 2] = campaign.fingerprints;
            slots.set(campaign.slot());
        }
    }

    private Layer(Layer<T> whole, BitSet replaced) {
        postings = whole.postings;
        byOrdinal = whole.byOrdinal;
        summaries = whole.summaries;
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
        for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
            if (!isReplaced(Rank.slot(rank(ordinal)))) {
                campaigns.add(byOrdinal[ordinal]);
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

    long rank(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal];
    }

    long signature(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal + 1];
    }

    long fingerprints(int ordinal) {
        return summaries[SUMMARY_WORDS * ordinal + 2];
    }
}
