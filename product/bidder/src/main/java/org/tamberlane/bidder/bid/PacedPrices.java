package org.tamberlane.bidder.bid;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/** Each slot's paced price, in nano-dollars a thousand, or zero for none. Changes gather here for the index. Any thread may use it. */
final class PacedPrices {
    private final BitSet changed = new BitSet();
    private long[] bySlot = {};

    /** Says whether it is the first change since they were last taken. */
    synchronized boolean list(int slot, long cpmNanoUsd) {
        if (of(slot) == cpmNanoUsd) {
            return false;
        }
        bySlot = LongArrays.grow(bySlot, slot + 1);
        bySlot[slot] = cpmNanoUsd;
        boolean isFirst = changed.isEmpty();
        changed.set(slot);
        return isFirst;
    }

    synchronized long of(int slot) {
        return slot < bySlot.length ? bySlot[slot] : 0;
    }

    synchronized int[] takeChangedSlots() {
        int[] slots = changed.stream().toArray();
        changed.clear();
        return slots;
    }
}
