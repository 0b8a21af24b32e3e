package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.campaign.Offer;

/**
 * All campaigns, filed so that an imp meets only those that could match it, dearest first. Immutable, and shared by all
 * bidding threads once safely published.
 *
 * <p>It is a stack of {@link Layer}s, each much smaller than the one below. An edit makes a new index, which shares the
 * large layers, hides the campaigns in them that have changed, and files those anew together with the small layers.
 *
 * @param <T> whatever the caller wants back with each campaign
 */
public final class CampaignIndex<T> {
    /** A layer is merged with those above it unless it is this many times their size. */
    private static final int LAYER_RATIO = 4;

    /** Filing this many takes about as long as an edit's other work. */
    private static final int SMALL_LAYER = 256;

    /** {@link #tidied} rewrites the bottom layer only once one in this many of its campaigns has changed. */
    private static final int TIDY_RATIO = 32;

    /**
     * A campaign to add, replace or remove.
     *
     * @param slot the caller's small, dense number for it, which is also its place in the bitmap of funded campaigns
     * @param offer null to empty the slot
     */
    public record Entry<T>(int slot, T attachment, @Nullable Offer offer) {}

    /** The largest first. */
    final Layer<T>[] layers;

    @SuppressWarnings("unchecked")
    private CampaignIndex(List<Layer<T>> layers) {
        this.layers = (Layer<T>[]) layers.toArray(new Layer<?>[0]);
    }

    public static <T> CampaignIndex<T> empty() {
        return new CampaignIndex<>(List.of());
    }

    public int size() {
        int size = 0;
        for (Layer<T> layer : layers) {
            size += layer.size;
        }
        return size;
    }

    /**
     * This index after the given changes. Of several for one slot, the last counts. It goes over them once and keeps no
     * offer, so they may be decoded on the way.
     */
    public CampaignIndex<T> with(Iterable<Entry<T>> changes) {
        var scratch = new Clauses();
        var changedSlots = new BitSet();
        var addedBySlot = new Int2ObjectOpenHashMap<IndexedCampaign<T>>();
        for (Entry<T> change : changes) {
            Offer offer = change.offer();
            if (offer == null) {
                addedBySlot.remove(change.slot());
            } else {
                addedBySlot.put(
                        change.slot(), new IndexedCampaign<>(change.slot(), change.attachment(), offer, scratch));
            }
            changedSlots.set(change.slot());
        }
        return replacing(changedSlots, new ArrayList<>(addedBySlot.values()));
    }

    /** This index with other prices in the first {@code count} of some slots. An empty slot stays so. */
    public CampaignIndex<T> repriced(int[] slots, long[] cpmNanoUsd, int count) {
        var changedSlots = new BitSet();
        var cpmBySlot = new Int2LongOpenHashMap(count);
        for (int i = 0; i < count; i++) {
            changedSlots.set(slots[i]);
            cpmBySlot.put(slots[i], cpmNanoUsd[i]);
        }
        List<IndexedCampaign<T>> top = new ArrayList<>(count);
        for (Layer<T> layer : layers) {
            layer.forEachIn(changedSlots, each -> top.add(new IndexedCampaign<>(each, cpmBySlot.get(each.slot()))));
        }
        return replacing(changedSlots, top);
    }

    private CampaignIndex<T> replacing(BitSet changedSlots, List<IndexedCampaign<T>> top) {
        List<Layer<T>> kept = new ArrayList<>();
        for (Layer<T> layer : layers) {
            kept.add(layer.without(changedSlots));
        }

        while (!kept.isEmpty() && kept.getLast().size <= Math.max(SMALL_LAYER, LAYER_RATIO * top.size())) {
            kept.removeLast().addTo(top);
        }
        return stack(kept, top);
    }

    /** The same campaigns in at most two layers, which makes look-ups quicker. Worth it once a run of edits has ended. */
    public CampaignIndex<T> tidied() {
        if (layers.length == 0) {
            return this;
        }
        Layer<T> bottom = layers[0];
        boolean keepsBottom = size() - bottom.size + bottom.replacedCount() <= bottom.size / TIDY_RATIO;
        if (keepsBottom && layers.length <= 2) {
            return this;
        }
        List<IndexedCampaign<T>> top = new ArrayList<>();
        for (int i = keepsBottom ? 1 : 0; i < layers.length; i++) {
            layers[i].addTo(top);
        }
        return stack(keepsBottom ? List.of(bottom) : List.of(), top);
    }

    private static <T> CampaignIndex<T> stack(List<Layer<T>> below, List<IndexedCampaign<T>> top) {
        List<Layer<T>> layers = new ArrayList<>(below);
        if (!top.isEmpty()) {
            layers.add(new Layer<>(top));
        }
        return new CampaignIndex<>(layers);
    }
}
