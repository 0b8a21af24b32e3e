package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Campaigns that are about to be filed together, in no order, and the {@link Rank#price} of each. */
final class Batch<T> {
    final List<IndexedCampaign<T>> campaigns = new ArrayList<>();
    final LongArrayList prices = new LongArrayList();

    void add(IndexedCampaign<T> campaign, long price) {
        campaigns.add(campaign);
        prices.add(price);
    }
}
