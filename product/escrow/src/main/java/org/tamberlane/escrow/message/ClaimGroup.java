package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Claims on many accounts of one lease, in a byte or less for each.
 *
 * @param generation that of all the accounts, or {@link #ANY_GENERATION}
 * @param nanoUsd the most that is claimed in any of them
 * @param campaigns in rising order
 */
public record ClaimGroup(long brokerLease, int generation, long nanoUsd, IntList campaigns) {
    public static final int ANY_GENERATION = 0;

    /** In all the groups of one message. */
    public static final int MOST_ACCOUNTS = 1 << 16;

    /** Whether a bitmap of its campaigns is shorter than their list. */
    public boolean isDense() {
        return bitmapBytes() < campaigns.size();
    }

    /** About how many eight-byte items it takes to send or log. */
    public int size() {
        return 1 + Math.min(bitmapBytes(), campaigns.size()) / Long.BYTES;
    }

    private int bitmapBytes() {
        return campaigns.isEmpty() ? 0 : campaigns.getInt(campaigns.size() - 1) / Byte.SIZE + 1;
    }
}
