package org.tamberlane.bidder.bid;

import java.util.Arrays;
import java.util.BitSet;

/** Each slot's price as it is listed and as it is indexed, in nano-dollars a thousand. Any thread may use it. */
final class Prices {
    /** For so long the index may go on bidding at an old price. It also needs a permit from before the new one. */
    private static final long GRACE_NANOS = 150_000_000;

    private static final long NEVER_NANOS = Long.MAX_VALUE / 2;
    private static final long UNKNOWN = 0;

    /** Changes for the index. */
    @SuppressWarnings("ArrayRecordComponent")
    record Batch(int[] slots, long[] cpmNanoUsd) {}

    private final BitSet changed = new BitSet();
    private long[] listed = {};
    private long[] indexed = {};
    private long changedDueNanos;

    /** Far ahead while no price waits, so that a bid takes the same branch whether or not one does. */
    private volatile long dueNanos = System.nanoTime() + NEVER_NANOS;

    /** Says whether the price is new. */
    synchronized boolean list(int slot, long cpmNanoUsd, long oldUntilNanos) {
        makeRoomFor(slot);
        if (listed[slot] == cpmNanoUsd) {
            return false;
        }
        listed[slot] = cpmNanoUsd;
        if (indexed[slot] == UNKNOWN) {
            return false;
        }
        long due = earlier(System.nanoTime() + GRACE_NANOS, oldUntilNanos);
        changedDueNanos = changed.isEmpty() ? due : earlier(changedDueNanos, due);
        changed.set(slot);
        dueNanos = earlier(dueNanos, due);
        return true;
    }

    /** The price at which to index a definition now. */
    synchronized long forDefinition(int slot, long definedCpmNanoUsd) {
        makeRoomFor(slot);
        long cpmNanoUsd = listed[slot] == UNKNOWN ? definedCpmNanoUsd : listed[slot];
        // The entry that it replaces serves meanwhile, and is not up to date until its own change has been applied.
        indexed[slot] = indexed[slot] == UNKNOWN ? cpmNanoUsd : indexed[slot];
        return cpmNanoUsd;
    }

    synchronized boolean anyChanged() {
        return !changed.isEmpty();
    }

    /** Give it to {@link #applied} once bidding threads can see it. */
    synchronized Batch takeChanged() {
        int[] slots = new int[changed.cardinality()];
        long[] prices = new long[slots.length];
        for (int i = 0, slot = -1; i < slots.length; i++) {
            slot = changed.nextSetBit(slot + 1);
            slots[i] = slot;
            prices[i] = listed[slot];
        }
        changed.clear();
        return new Batch(slots, prices);
    }

    synchronized void applied(Batch batch) {
        for (int i = 0; i < batch.slots.length; i++) {
            indexed[batch.slots[i]] = batch.cpmNanoUsd[i];
        }
        dueNanos = changed.isEmpty() ? System.nanoTime() + NEVER_NANOS : changedDueNanos;
    }

    /** Whether the slot must not bid, as its new price is overdue in the index. It takes no lock unless some price is. */
    boolean isOverdue(int slot, long nowNanos) {
        if (nowNanos - dueNanos < 0) {
            return false;
        }
        synchronized (this) {
            return slot < listed.length && listed[slot] != indexed[slot];
        }
    }

    private static long earlier(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos < 0 ? oneNanos : otherNanos;
    }

    private void makeRoomFor(int slot) {
        if (slot >= listed.length) {
            listed = Arrays.copyOf(listed, 2 * slot + 1);
            indexed = Arrays.copyOf(indexed, listed.length);
        }
    }
}
