package org.tamberlane.bidder.bid;

import java.util.Arrays;
import org.tamberlane.auction.index.Slots;

/** A bit for each of the index's slots. Writers must share a lock, and readers need none. */
final class SlotBitmap {
    private volatile long[] words = {};

    long[] words() {
        return words;
    }

    boolean has(int slot) {
        return Slots.has(words, slot);
    }

    void add(int slot) {
        // A needless write would take the line from every bidding thread's cache.
        if (!has(slot)) {
            int word = slot / Long.SIZE;
            long[] marked = word < words.length ? words : Arrays.copyOf(words, 2 * word + 1);
            marked[word] |= 1L << slot;
            words = marked;
        }
    }

    void remove(int slot) {
        if (has(slot)) {
            words[slot / Long.SIZE] &= ~(1L << slot);
        }
    }
}
