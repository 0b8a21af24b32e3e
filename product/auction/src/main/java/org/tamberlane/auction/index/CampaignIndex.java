package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.campaign.Offer;

/**
 * All campaigns, filed so that a request meets only those that could match it, dearest first. Immutable, and shared by
 * all bidding threads once safely published.
 *
 * <p>They are filed twice: by what they want and their price, in {@link Postings}, and by what rules them out, in
 * {@link Exclusions}. A new price leaves the second alone, and so costs the same however long the block lists are.
 *
 * @param <T> whatever the caller wants back with each campaign
 */
public final class CampaignIndex<T> {
    /**
     * A campaign to add, replace or remove.
     *
     * @param slot the caller's small, dense number for it, which is also its place in the bitmap of funded campaigns
     * @param offer null to empty the slot
     */
    public record Entry<T>(int slot, T attachment, @Nullable Offer offer) {}

    private record Priced<T>(IndexedCampaign<T> campaign, long price) {}

    final Layers<T, Postings> postings;
    final Layers<T, Exclusions> exclusions;

    private CampaignIndex(Layers<T, Postings> postings, Layers<T, Exclusions> exclusions) {
        this.postings = postings;
        this.exclusions = exclusions;
    }

    public static <T> CampaignIndex<T> empty() {
        return new CampaignIndex<>(
                new Layers<>(campaign -> campaign.anchorCount, Postings::new),
                new Layers<>(campaign -> campaign.exclusionCount, Exclusions::new));
    }

    public int size() {
        return postings.size();
    }

    /** One more than the highest slot that it may hold. */
    public int slotLimit() {
        return postings.slotLimit();
    }

    /**
     * This index after the given changes. Of several for one slot, the last counts. It goes over them once and keeps no
     * offer, so they may be decoded on the way.
     */
    public CampaignIndex<T> with(Iterable<Entry<T>> changes) {
        var scratch = new Clauses();
        var changedSlots = new BitSet();
        var addedBySlot = new Int2ObjectOpenHashMap<Priced<T>>();
        for (Entry<T> change : changes) {
            Offer offer = change.offer();
            if (offer == null) {
                addedBySlot.remove(change.slot());
            } else {
                var campaign =
                        new IndexedCampaign<>(Rank.checkedSlot(change.slot()), change.attachment(), offer, scratch);
                addedBySlot.put(
                        change.slot(),
                        new Priced<>(campaign, Rank.ofCpm(offer.bidCpm().nanoUsd())));
            }
            changedSlots.set(change.slot());
        }
        var added = new Batch<T>();
        addedBySlot.values().forEach(each -> added.add(each.campaign(), each.price()));
        return new CampaignIndex<>(postings.with(changedSlots, added), exclusions.with(changedSlots, added));
    }

    /**
     * This index with new prices for the first {@code count} slots, but for any that is empty. Of several for one
     * slot, the last counts. The campaigns keep their rules, texts and attachments, and no object is made for any.
     */
    public CampaignIndex<T> repriced(int[] slots, long[] cpmNanoUsd, int count) {
        var changedSlots = new BitSet();
        var moved = new Batch<T>();
        for (int i = count - 1; i >= 0; i--) {
            IndexedCampaign<T> campaign = postings.campaignIn(slots[i]);
            if (campaign != null && !changedSlots.get(slots[i])) {
                changedSlots.set(slots[i]);
                moved.add(campaign, Rank.ofCpm(cpmNanoUsd[i]));
            }
        }
        return new CampaignIndex<>(postings.with(changedSlots, moved), exclusions);
    }

    /** The same campaigns in at most two layers, which makes look-ups quicker. Worth it once a run of edits has ended. */
    public CampaignIndex<T> tidied() {
        return new CampaignIndex<>(postings.tidied(), exclusions);
    }
}
