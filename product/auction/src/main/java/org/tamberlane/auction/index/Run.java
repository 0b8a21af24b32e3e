package org.tamberlane.auction.index;

import java.util.Arrays;
import java.util.BitSet;

/** Campaigns that were filed together, dearest first. A campaign's place among them is its <em>ordinal</em>. Immutable. */
final class Run<T> {
    final IndexedCampaign<T>[] campaigns;
    final long[] prices;
    final BitSet slots = new BitSet();

    /** The slot in the high half and the ordinal in the low, sorted. */
    private final long[] bySlot;

    @SuppressWarnings("unchecked")
    Run(Batch<T> batch) {
        int size = batch.campaigns.size();
        long[] order = new long[size];
        Arrays.setAll(order, i -> batch.prices.getLong(i) | i);
        Arrays.sort(order);
        campaigns = (IndexedCampaign<T>[]) new IndexedCampaign<?>[size];
        prices = new long[size];
        bySlot = new long[size];
        for (int ordinal = 0; ordinal < size; ordinal++) {
            long priceAndPlace = order[size - 1 - ordinal];
            IndexedCampaign<T> campaign = batch.campaigns.get(Rank.slot(priceAndPlace));
            campaigns[ordinal] = campaign;
            prices[ordinal] = Rank.price(priceAndPlace);
            bySlot[ordinal] = (long) campaign.slot << Integer.SIZE | ordinal;
            slots.set(campaign.slot);
        }
        Arrays.sort(bySlot);
    }

    int size() {
        return campaigns.length;
    }

    /** The campaign with the {@code n}th lowest slot, counted from 0. */
    IndexedCampaign<T> inSlotOrder(int n) {
        return campaigns[(int) bySlot[n]];
    }

    /** For one of its {@link #slots}. */
    int ordinalOf(int slot) {
        int at = Arrays.binarySearch(bySlot, (long) slot << Integer.SIZE);
        return (int) bySlot[at < 0 ? ~at : at];
    }
}
