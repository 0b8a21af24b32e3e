package org.tamberlane.auction.index;

import org.tamberlane.campaign.Money;

/** A campaign's place in the order of the auction: one word, with the price in its high bits and the slot in its low. */
final class Rank {
    static final int SLOT_BITS = 24;
    static final int MAX_SLOT = (1 << SLOT_BITS) - 1;

    private static final long NANO_USD_PER_MICRO_USD = 1000;
    private static final long MAX_CPM_MICROS = Long.MAX_VALUE >> SLOT_BITS;

    private Rank() {}

    static int checkedSlot(int slot) {
        if (slot < 0 || slot > MAX_SLOT) {
            throw new IllegalArgumentException("slot " + slot + " is not between 0 and " + MAX_SLOT);
        }
        return slot;
    }

    static long cpmNanoUsd(long rank) {
        return (rank >>> SLOT_BITS) * NANO_USD_PER_MICRO_USD;
    }

    /** The rank at this price of slot 0. */
    static long ofCpm(long cpmNanoUsd) {
        if (cpmNanoUsd < 0
                || cpmNanoUsd % NANO_USD_PER_MICRO_USD != 0
                || cpmNanoUsd / NANO_USD_PER_MICRO_USD > MAX_CPM_MICROS) {
            throw new IllegalArgumentException("no valid campaign bids " + Money.format(cpmNanoUsd));
        }
        return (cpmNanoUsd / NANO_USD_PER_MICRO_USD) << SLOT_BITS;
    }

    /** The lowest rank whose price is at least the floor. */
    static long lowest(long floorCpmNanoUsd) {
        return Math.min(Math.ceilDiv(floorCpmNanoUsd, NANO_USD_PER_MICRO_USD), MAX_CPM_MICROS) << SLOT_BITS;
    }

    static int slot(long rank) {
        return (int) rank & MAX_SLOT;
    }

    /** The rank without its slot. */
    static long price(long rank) {
        return rank & ~(long) MAX_SLOT;
    }
}
