package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest item for each campaign, in the order in which the ledger wrote them. Sequences are the ledger's own, unique
 * and above 0, so a reader can carry its place from one copy of a feed to another.
 */
public final class Feed<T extends Feed.Item> {
    public interface Item {
        long sequence();

        int campaign();
    }

    /** An item that was replaced leaves a gap, until half are gaps. */
    private final List<@Nullable T> items = new ArrayList<>();

    private final LongArrayList sequences = new LongArrayList();

    /** Each is one more than the item's place, and zero for none. */
    private int[] placeByCampaign = {};

    private int gaps;
    private long lastSequence;
    private int campaignCount;

    /** Adds an item unless the feed has already passed its sequence, and says whether it did. */
    public boolean add(T item) {
        if (item.sequence() <= lastSequence) {
            return false;
        }
        lastSequence = item.sequence();
        campaignCount = Math.max(campaignCount, item.campaign() + 1);
        placeByCampaign = IntArrays.grow(placeByCampaign, campaignCount);
        if (placeByCampaign[item.campaign()] > 0) {
            items.set(placeByCampaign[item.campaign()] - 1, null);
            gaps++;
        }
        append(item);
        if (2 * gaps > items.size()) {
            List<T> live = after(0);
            items.clear();
            sequences.clear();
            gaps = 0;
            live.forEach(this::append);
        }
        return true;
    }

    /** Changes an item that the feed has, under the same sequence, so a reader that has passed it is not told. */
    public void amend(T item) {
        items.set(placeByCampaign[item.campaign()] - 1, item);
    }

    public @Nullable T get(int campaign) {
        return campaign < campaignCount && placeByCampaign[campaign] > 0
                ? items.get(placeByCampaign[campaign] - 1)
                : null;
    }

    public long lastSequence() {
        return lastSequence;
    }

    /** One more than the highest campaign number that it has had. */
    public int campaignCount() {
        return campaignCount;
    }

    /** Oldest first. */
    public List<T> after(long sequence) {
        return page(sequence, Long.MAX_VALUE, item -> 0);
    }

    /** The items after a sequence, up to the first that brings their weight to the limit. */
    public List<T> page(long sequence, long limit, ToIntFunction<T> weight) {
        if (sequence >= lastSequence) {
            return List.of();
        }
        List<T> page = new ArrayList<>();
        int found = Arrays.binarySearch(sequences.elements(), 0, sequences.size(), sequence);
        long total = 0;
        for (int place = found >= 0 ? found + 1 : -found - 1; place < items.size() && total < limit; place++) {
            T item = items.get(place);
            if (item != null) {
                page.add(item);
                total += weight.applyAsInt(item);
            }
        }
        return page;
    }

    private void append(T item) {
        items.add(item);
        sequences.add(item.sequence());
        placeByCampaign[item.campaign()] = items.size();
    }
}
