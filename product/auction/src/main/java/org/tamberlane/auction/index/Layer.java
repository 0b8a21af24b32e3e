package org.tamberlane.auction.index;

import java.util.BitSet;

/** A run of campaigns with a table of them, less those that have been replaced since. Immutable. */
final class Layer<T, Table> {
    final Run<T> run;
    final Table table;

    /** How many keys were filed, which is what filing them again would cost. */
    final long weight;

    /** How many have not been replaced. */
    final int size;

    final long[] replacedSlots;

    Layer(Run<T> run, Table table, long weight, BitSet replaced) {
        this.run = run;
        this.table = table;
        this.weight = weight;
        size = run.size() - replaced.cardinality();
        replacedSlots = replaced.toLongArray();
    }

    Layer<T, Table> without(BitSet changedSlots) {
        if (!run.slots.intersects(changedSlots)) {
            return this;
        }
        BitSet replaced = BitSet.valueOf(replacedSlots);
        replaced.or(changedSlots);
        replaced.and(run.slots);
        return new Layer<>(run, table, weight, replaced);
    }

    /** Adds those that have not been replaced. */
    void addTo(Batch<T> batch) {
        for (int ordinal = 0; ordinal < run.size(); ordinal++) {
            if (!isReplaced(run.campaigns[ordinal].slot)) {
                batch.add(run.campaigns[ordinal], run.prices[ordinal]);
            }
        }
    }

    boolean isReplaced(int slot) {
        return Slots.has(replacedSlots, slot);
    }
}
