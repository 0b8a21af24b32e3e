package org.tamberlane.auction.index;

import java.util.BitSet;
import java.util.List;
import org.tamberlane.campaign.Money;

/**
 * The layout of a posting list: the campaigns filed under one key, dearest first, in a {@code long[]} of three words
 * each. They are a <em>rank</em>, with the price in its high bits and the slot in its low ones, the {@link Signature} and
 * the {@link Fingerprints}. All the ranks come first, because a scan passes most entries on their rank alone.
 */
final class Postings {
    static final long[] NONE = {};
    private static final int WORDS = 3;
    static final int MAX_SLOT = (1 << 24) - 1;

    private static final int SLOT_BITS = 24;
    private static final long NANOS_PER_MICRO = 1000;
    private static final long MAX_CPM_MICROS = Long.MAX_VALUE >> SLOT_BITS;

    private Postings() {}

    static long rank(long cpmNanos, int slot) {
        if (slot < 0 || slot > MAX_SLOT) {
            throw new IllegalArgumentException("slot " + slot + " is not between 0 and " + MAX_SLOT);
        }
        if (cpmNanos < 0 || cpmNanos % NANOS_PER_MICRO != 0 || cpmNanos / NANOS_PER_MICRO > MAX_CPM_MICROS) {
            throw new IllegalArgumentException("no valid campaign bids " + Money.format(cpmNanos));
        }
        return (cpmNanos / NANOS_PER_MICRO) << SLOT_BITS | slot;
    }

    /** The lowest rank whose price is at least the floor. */
    static long lowestRank(long floorCpmNanos) {
        return Math.min(Math.ceilDiv(floorCpmNanos, NANOS_PER_MICRO), MAX_CPM_MICROS) << SLOT_BITS;
    }

    static int slot(long rank) {
        return (int) rank & MAX_SLOT;
    }

    /** The rank without its slot. */
    static long price(long rank) {
        return rank & ~(long) MAX_SLOT;
    }

    /** The number of entries. Entry {@code i}'s rank is {@code list[i]}. */
    static int size(long[] list) {
        return list.length / WORDS;
    }

    static long signature(long[] list, int entry) {
        return list[size(list) + 2 * entry];
    }

    static long fingerprints(long[] list, int entry) {
        return list[size(list) + 2 * entry + 1];
    }

    /** A list without the replaced slots and with the additions, which must be dearest first. */
    static long[] merge(long[] old, BitSet replacedSlots, List<? extends IndexedCampaign<?>> additions) {
        int size = additions.size();
        for (int i = 0; i < size(old); i++) {
            size += replacedSlots.get(slot(old[i])) ? 0 : 1;
        }
        long[] merged = new long[WORDS * size];
        int nextOld = 0;
        int nextAdded = 0;
        for (int entry = 0; entry < size; entry++) {
            while (nextOld < size(old) && replacedSlots.get(slot(old[nextOld]))) {
                nextOld++;
            }
            if (nextAdded < additions.size()
                    && (nextOld == size(old) || additions.get(nextAdded).rank > old[nextOld])) {
                IndexedCampaign<?> added = additions.get(nextAdded++);
                set(merged, entry, added.rank, added.signature, added.fingerprints);
            } else {
                set(merged, entry, old[nextOld], signature(old, nextOld), fingerprints(old, nextOld));
                nextOld++;
            }
        }
        return merged;
    }

    private static void set(long[] list, int entry, long rank, long signature, long fingerprints) {
        list[entry] = rank;
        list[size(list) + 2 * entry] = signature;
        list[size(list) + 2 * entry + 1] = fingerprints;
    }
}
