package org.tamberlane.auction.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A stack of {@link Layer}s, each much lighter than the one below. Immutable. An edit makes a new stack, which shares the
 * heavy layers, hides the campaigns in them that have changed, and files those anew together with the light layers.
 */
final class Layers<T, Table> {
    /** A layer is merged with those above it unless it is this many times their weight. */
    private static final int RATIO = 4;

    /** Filing this many keys takes about as long as an edit's other work. */
    private static final int LIGHT = 1024;

    /** {@link #tidied} rewrites the bottom layer only once one in this many of its campaigns has changed. */
    private static final int TIDY_RATIO = 32;

    /** The heaviest first. */
    final Layer<T, Table>[] all;

    private final ToIntFunction<IndexedCampaign<T>> keyCount;
    private final Function<Run<T>, Table> filing;

    Layers(ToIntFunction<IndexedCampaign<T>> keyCount, Function<Run<T>, Table> filing) {
        this(keyCount, filing, List.of());
    }

    @SuppressWarnings("unchecked")
    private Layers(
            ToIntFunction<IndexedCampaign<T>> keyCount, Function<Run<T>, Table> filing, List<Layer<T, Table>> layers) {
        this.keyCount = keyCount;
        this.filing = filing;
        all = (Layer<T, Table>[]) layers.toArray(new Layer<?, ?>[0]);
    }

    int size() {
        int size = 0;
        for (Layer<T, Table> layer : all) {
            size += layer.size;
        }
        return size;
    }

    int slotLimit() {
        int limit = 0;
        for (Layer<T, Table> layer : all) {
            limit = Math.max(limit, layer.run.slots.length());
        }
        return limit;
    }

    @Nullable
    IndexedCampaign<T> campaignIn(int slot) {
        for (Layer<T, Table> layer : all) {
            if (layer.run.slots.get(slot) && !layer.isReplaced(slot)) {
                return layer.run.campaigns[layer.run.ordinalOf(slot)];
            }
        }
        return null;
    }

    Layers<T, Table> with(BitSet changedSlots, Batch<T> added) {
        List<Layer<T, Table>> kept = new ArrayList<>();
        for (Layer<T, Table> layer : all) {
            Layer<T, Table> rest = layer.without(changedSlots);
            if (rest.size > 0) {
                kept.add(rest);
            }
        }
        var top = new Batch<T>();
        top.campaigns.addAll(added.campaigns);
        top.prices.addAll(added.prices);
        long weight = weightOf(top);
        while (!kept.isEmpty() && kept.getLast().weight <= Math.max(LIGHT, RATIO * weight)) {
            Layer<T, Table> merged = kept.removeLast();
            merged.addTo(top);
            weight += merged.weight * merged.size / merged.run.size();
        }
        return stack(kept, top);
    }

    Layers<T, Table> tidied() {
        if (all.length == 0) {
            return this;
        }
        Layer<T, Table> bottom = all[0];
        int changed = size() - bottom.size + bottom.run.size() - bottom.size;
        boolean keepsBottom = changed <= bottom.size / TIDY_RATIO;
        if (keepsBottom && all.length <= 2) {
            return this;
        }
        var top = new Batch<T>();
        for (int i = keepsBottom ? 1 : 0; i < all.length; i++) {
            all[i].addTo(top);
        }
        return stack(keepsBottom ? List.of(bottom) : List.of(), top);
    }

    private Layers<T, Table> stack(List<Layer<T, Table>> below, Batch<T> top) {
        List<Layer<T, Table>> layers = new ArrayList<>(below);
        if (!top.campaigns.isEmpty()) {
            var run = new Run<>(top);
            layers.add(new Layer<>(run, filing.apply(run), weightOf(top), new BitSet()));
        }
        return new Layers<>(keyCount, filing, layers);
    }

    private long weightOf(Batch<T> batch) {
        long weight = 0;
        for (IndexedCampaign<T> campaign : batch.campaigns) {
            weight += 1 + keyCount.applyAsInt(campaign);
        }
        return weight;
    }
}
