package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest item for each campaign, in the order in which the ledger wrote them. Sequences are the ledger's own,
 * unique and above 0, so a reader can carry its place from one copy of a feed to another.
 */
public final class Feed<T extends Feed.Item> {
    public interface Item {
        long sequence();

        int campaign();
    }

    private final Int2ObjectOpenHashMap<T> byCampaign = new Int2ObjectOpenHashMap<>();
    private final TreeMap<Long, T> bySequence = new TreeMap<>();
    private long lastSequence;
    private int campaignCount;

    /** Adds an item unless the feed has already passed its sequence, and says whether it did. */
    public boolean add(T item) {
        if (item.sequence() <= lastSequence) {
            return false;
        }
        T replaced = byCampaign.put(item.campaign(), item);
        if (replaced != null) {
            bySequence.remove(replaced.sequence());
        }
        bySequence.put(item.sequence(), item);
        lastSequence = item.sequence();
        campaignCount = Math.max(campaignCount, item.campaign() + 1);
        return true;
    }

    /** Changes an item that the feed has, under the same sequence, so a reader that has passed it is not told. */
    public void amend(T item) {
        byCampaign.put(item.campaign(), item);
        bySequence.put(item.sequence(), item);
    }

    public @Nullable T get(int campaign) {
        return byCampaign.get(campaign);
    }

    public long lastSequence() {
        return lastSequence;
    }

    /** One more than the highest campaign number that it has had. */
    public int campaignCount() {
        return campaignCount;
    }

    /** A live view, oldest first. */
    public Collection<T> all() {
        return Collections.unmodifiableCollection(bySequence.values());
    }

    public List<T> after(long sequence) {
        return page(sequence, Long.MAX_VALUE, item -> 0);
    }

    /** The items after a sequence, up to the first that brings their weight to the limit. */
    public List<T> page(long sequence, long limit, ToIntFunction<T> weight) {
        List<T> page = new ArrayList<>();
        long total = 0;
        for (T item : bySequence.tailMap(sequence, false).values()) {
            page.add(item);
            total += weight.applyAsInt(item);
            if (total >= limit) {
                break;
            }
        }
        return page;
    }
}
