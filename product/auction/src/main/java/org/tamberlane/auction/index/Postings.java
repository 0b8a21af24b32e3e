package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.tamberlane.campaign.Money;

/**
 * The layout of a posting list: the campaigns filed under one key, dearest first, in a {@code long[]} of three words
 * each. They are a <em>rank</em>, with the price in its high bits and the slot in its low ones, the {@link Signature} and
 * the {@link Fingerprints}.
 */
final class Postings {
    static final long[] NONE = {};
    static final int WORDS = 3;
    static final int SIGNATURE = 1;
    static final int FINGERPRINTS = 2;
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

    /** A list without the replaced slots and with the additions, which are a posting list themselves. */
    static long[] merge(long[] old, BitSet replacedSlots, LongArrayList additions) {
        long[] added = additions.elements();
        long[] merged = new long[old.length + additions.size()];
        int length = 0;
        int nextAdded = 0;
        for (int i = 0; i < old.length; i += WORDS) {
            if (replacedSlots.get(slot(old[i]))) {
                continue;
            }
            for (; nextAdded < additions.size() && added[nextAdded] > old[i]; nextAdded += WORDS, length += WORDS) {
                System.arraycopy(added, nextAdded, merged, length, WORDS);
            }
            System.arraycopy(old, i, merged, length, WORDS);
            length += WORDS;
        }
        System.arraycopy(added, nextAdded, merged, length, additions.size() - nextAdded);
        length += additions.size() - nextAdded;
        return length == merged.length ? merged : Arrays.copyOf(merged, length);
    }
}
