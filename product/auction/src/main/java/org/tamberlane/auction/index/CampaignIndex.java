package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Offer;

/**
 * All campaigns, filed so that an imp meets only those that could match it, dearest first. Immutable, and shared by all
 * bidding threads once safely published. An edit makes a new index, which copies the few {@link Postings} that change
 * and shares the rest.
 *
 * @param <T> whatever the caller wants back with each campaign
 */
public final class CampaignIndex<T> {
    /** Keys are spread over this many hash tables, so that an edit copies only small ones. */
    private static final int TABLES = 1024;

    /**
     * A campaign to add, replace or remove.
     *
     * @param slot the caller's small, dense number for it, which is also its place in the bitmap of funded campaigns
     * @param offer null to empty the slot
     */
    public record Entry<T>(int slot, T attachment, @Nullable Offer offer) {}

    private final List<Long2ObjectOpenHashMap<long[]>> tables;
    private final List<@Nullable IndexedCampaign<T>> bySlot;
    private final KeyFilter filter;
    private final int size;

    private CampaignIndex(
            List<Long2ObjectOpenHashMap<long[]>> tables,
            List<@Nullable IndexedCampaign<T>> bySlot,
            KeyFilter filter,
            int size) {
        this.filter = filter;
        this.tables = tables;
        this.bySlot = bySlot;
        this.size = size;
    }

    public static <T> CampaignIndex<T> empty() {
        return new CampaignIndex<>(
                new ArrayList<>(Collections.nCopies(TABLES, new Long2ObjectOpenHashMap<>(0))),
                new ArrayList<>(),
                KeyFilter.EMPTY,
                0);
    }

    public int size() {
        return size;
    }

    /** Null if the slot is empty. */
    public @Nullable T attachment(int slot) {
        IndexedCampaign<T> campaign = slot < bySlot.size() ? bySlot.get(slot) : null;
        return campaign == null ? null : campaign.attachment;
    }

    /** This index after the given changes. Of several for one slot, the last counts. */
    public CampaignIndex<T> with(Collection<Entry<T>> changes) {
        List<@Nullable IndexedCampaign<T>> newBySlot = new ArrayList<>(bySlot);
        BitSet changedSlots = new BitSet();
        for (Entry<T> change : changes) {
            Offer offer = change.offer();
            while (newBySlot.size() <= change.slot()) {
                newBySlot.add(null);
            }
            newBySlot.set(
                    change.slot(),
                    offer == null ? null : new IndexedCampaign<>(change.slot(), change.attachment(), offer));
            changedSlots.set(change.slot());
        }
        List<IndexedCampaign<T>> removed = campaignsIn(changedSlots, bySlot);
        List<IndexedCampaign<T>> added = campaignsIn(changedSlots, newBySlot);
        Long2ObjectOpenHashMap<List<IndexedCampaign<T>>> additions = additionsByKey(removed, added);
        List<Long2ObjectOpenHashMap<long[]>> newTables = refile(additions, changedSlots);
        LongArrayList newKeys =
                LongArrayList.toList(additions.keySet().longStream().filter(key -> postings(key).length == 0));
        KeyFilter newFilter = filter.with(
                newKeys, newTables.stream().map(Long2ObjectOpenHashMap::keySet).toList());
        return new CampaignIndex<>(newTables, newBySlot, newFilter, size - removed.size() + added.size());
    }

    /** False for most keys that have no postings, and cheaper than asking for them. */
    boolean mayHavePostings(long key) {
        return filter.mayContain(key);
    }

    long[] postings(long key) {
        return tables.get(table(key)).getOrDefault(key, Postings.NONE);
    }

    IndexedCampaign<T> campaign(int slot) {
        return Objects.requireNonNull(bySlot.get(slot));
    }

    private static <T> List<IndexedCampaign<T>> campaignsIn(BitSet slots, List<@Nullable IndexedCampaign<T>> bySlot) {
        List<IndexedCampaign<T>> campaigns = new ArrayList<>();
        for (int slot = slots.nextSetBit(0); slot >= 0 && slot < bySlot.size(); slot = slots.nextSetBit(slot + 1)) {
            IndexedCampaign<T> campaign = bySlot.get(slot);
            if (campaign != null) {
                campaigns.add(campaign);
            }
        }
        return campaigns;
    }

    /** The new campaigns, if any, for each key whose list changes. */
    private static <T> Long2ObjectOpenHashMap<List<IndexedCampaign<T>>> additionsByKey(
            List<IndexedCampaign<T>> removed, List<IndexedCampaign<T>> added) {
        Long2ObjectOpenHashMap<List<IndexedCampaign<T>>> additions = new Long2ObjectOpenHashMap<>();
        for (IndexedCampaign<T> campaign : removed) {
            for (long key : campaign.anchors) {
                additions.computeIfAbsent(key, _ -> new ArrayList<>());
            }
        }
        added.sort((a, b) -> Long.compare(b.rank, a.rank));
        for (IndexedCampaign<T> campaign : added) {
            for (long key : campaign.anchors) {
                additions.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(campaign);
            }
        }
        return additions;
    }

    private List<Long2ObjectOpenHashMap<long[]>> refile(
            Long2ObjectOpenHashMap<List<IndexedCampaign<T>>> additionsByKey, BitSet changedSlots) {
        List<Long2ObjectOpenHashMap<long[]>> newTables = new ArrayList<>(tables);
        BitSet copied = new BitSet(TABLES);
        additionsByKey.long2ObjectEntrySet().fastForEach(additions -> {
            long key = additions.getLongKey();
            int table = table(key);
            if (!copied.get(table)) {
                newTables.set(table, tables.get(table).clone());
                copied.set(table);
            }
            long[] merged = Postings.merge(postings(key), changedSlots, additions.getValue());
            if (merged.length == 0) {
                newTables.get(table).remove(key);
            } else {
                newTables.get(table).put(key, merged);
            }
        });
        return newTables;
    }

    private static int table(long key) {
        return (int) (key >>> Integer.SIZE) & (TABLES - 1);
    }
}
