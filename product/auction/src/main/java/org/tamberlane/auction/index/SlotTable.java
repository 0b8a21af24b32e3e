package org.tamberlane.auction.index;

import java.util.Arrays;

/** What the {@link IndexWriter} knows of each slot's campaign, in arrays by slot. */
final class SlotTable {
    final Rows rows = new Rows();

    /** In words. 0 for an empty slot. */
    int[] rowLengths = {};

    int[] addresses = {};
    int[] anchorCounts = {};

    /** As the {@link Room} counts them. */
    long[] bytesBesideRow = {};

    /** The campaign's {@code bid_cpm}. */
    long[] mostCpmMicroUsd = {};

    /** Zero for none. */
    long[] pacedCpmNanoUsd = {};

    /** Its <em>ceiling</em>, under which it is filed. */
    long[] cpmMicroUsd = {};

    long[] signatures = {};

    boolean has(int slot) {
        return slot < rowLengths.length && rowLengths[slot] != 0;
    }

    long[] page(int slot) {
        return rows.pages()[Rows.page(addresses[slot])];
    }

    int row(int slot) {
        return Rows.start(addresses[slot]);
    }

    void setRow(int slot, long[] words, int from, int length) {
        if (slot >= rowLengths.length) {
            int size = slot + slot / 2 + 1;
            rowLengths = Arrays.copyOf(rowLengths, size);
            addresses = Arrays.copyOf(addresses, size);
            anchorCounts = Arrays.copyOf(anchorCounts, size);
            bytesBesideRow = Arrays.copyOf(bytesBesideRow, size);
            mostCpmMicroUsd = Arrays.copyOf(mostCpmMicroUsd, size);
            pacedCpmNanoUsd = Arrays.copyOf(pacedCpmNanoUsd, size);
            cpmMicroUsd = Arrays.copyOf(cpmMicroUsd, size);
            signatures = Arrays.copyOf(signatures, size);
        }
        int address = rows.add(words, from, length);
        clear(slot);
        addresses[slot] = address;
        rowLengths[slot] = length;
    }

    void clear(int slot) {
        if (has(slot)) {
            rows.remove(addresses[slot], rowLengths[slot]);
            rowLengths[slot] = 0;
        }
    }
}
