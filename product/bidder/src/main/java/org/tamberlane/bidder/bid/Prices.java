package org.tamberlane.bidder.bid;

import java.util.Arrays;
import java.util.BitSet;

/** Each slot's listed price, in nano-dollars a thousand, and the batch that brings it to the index. Any thread may use it. */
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
    private final BitSet indexed = new BitSet();
    private long[] batchBySlot = {};
    private long changedDueNanos;
    private long takenBatches;
    private volatile long appliedBatches;
    private long lastAppliedDueNanos;

    /** Far ahead while no price waits, so that a bid takes the same branch whether or not one does. */
    private volatile long dueNanos = System.nanoTime() + NEVER_NANOS;

    /** Says whether the price is new. */
    synchronized boolean list(int slot, long cpmNanoUsd, long oldUntilNanos) {
        makeRoomFor(slot);
        if (listed[slot] == cpmNanoUsd) {
            return false;
        }
        listed[slot] = cpmNanoUsd;
        if (!indexed.get(slot)) {
            return false;
        }
        long due = earlier(System.nanoTime() + GRACE_NANOS, oldUntilNanos);
        changedDueNanos = changed.isEmpty() ? due : earlier(changedDueNanos, due);
        changed.set(slot);
        batchBySlot[slot] = takenBatches + 1;
        dueNanos = earlier(dueNanos, due);
        return true;
    }

    /** The price at which to index a definition now. */
    synchronized long forDefinition(int slot, long definedCpmNanoUsd) {
        makeRoomFor(slot);
        indexed.set(slot);
        return listed[slot] == UNKNOWN ? definedCpmNanoUsd : listed[slot];
    }

    synchronized boolean anyChanged() {
        return !changed.isEmpty();
    }

    /** Unless it is empty, call {@link #applied} once bidding threads can see it. */
    synchronized Batch takeChanged() {
        int[] slots = new int[changed.cardinality()];
        long[] prices = new long[slots.length];
        for (int i = 0, slot = -1; i < slots.length; i++) {
            slot = changed.nextSetBit(slot + 1);
            slots[i] = slot;
            prices[i] = listed[slot];
        }
        changed.clear();
        takenBatches += slots.length > 0 ? 1 : 0;
        return new Batch(slots, prices);
    }

    synchronized void applied() {
        lastAppliedDueNanos = dueNanos;
        appliedBatches = takenBatches;
        dueNanos = changed.isEmpty() ? System.nanoTime() + NEVER_NANOS : changedDueNanos;
    }

    /** An index that is read after this call has at least these batches. */
    long appliedBatches() {
        return appliedBatches;
    }

    /**
     * Whether the slot must not bid from an index that has so many batches, as its new price is overdue there. It takes
     * no lock unless some price is overdue, or the index is not the latest.
     */
    boolean isOverdue(int slot, long batches, long nowNanos) {
        if (nowNanos - dueNanos < 0 && batches == appliedBatches) { // In the reverse of the order of writing.
            return false;
        }
        synchronized (this) {
            long lacked = appliedBatches - batches;
            long due = lacked == 0 ? dueNanos : earlier(dueNanos, lastAppliedDueNanos);
            return slot < listed.length && batchBySlot[slot] > batches && (lacked > 1 || nowNanos - due >= 0);
        }
    }

    private static long earlier(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos < 0 ? oneNanos : otherNanos;
    }

    private void makeRoomFor(int slot) {
        if (slot >= listed.length) {
            listed = Arrays.copyOf(listed, 2 * slot + 1);
            batchBySlot = Arrays.copyOf(batchBySlot, listed.length);
        }
    }
}
