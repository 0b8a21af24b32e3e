package org.tamberlane.escrow.wallet;

import java.util.Queue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.message.Listing;

/**
 * A bidder's money for one campaign. Bidding threads reserve from it, then commit or cancel exactly what they
 * reserved. The account's totals belong to the wallet's thread, which catches them up when the slice is touched.
 */
public final class Slice extends HeldAccount {
    private static final AtomicLongFieldUpdater<Slice> AVAILABLE =
            AtomicLongFieldUpdater.newUpdater(Slice.class, "availableNanos");
    private static final AtomicLongFieldUpdater<Slice> COMMITTED =
            AtomicLongFieldUpdater.newUpdater(Slice.class, "committedNanos");
    private static final AtomicIntegerFieldUpdater<Slice> TOUCHED =
            AtomicIntegerFieldUpdater.newUpdater(Slice.class, "touched");

    private final Queue<Slice> touchedSlices;
    final Appetite appetite;

    private volatile long availableNanos;
    private volatile long committedNanos;
    private volatile long largeMissNanos;
    private volatile int touched;

    /** Counted without synchronisation, as an estimate will do. */
    private int misses;

    private int missesToCount;
    private int missesCollected;

    /** Kept by the purse: whether it is due another look even if untouched. */
    boolean underReview;

    Slice(Listing listing, Queue<Slice> touchedSlices, long nowNanos) {
        super(listing);
        this.touchedSlices = touchedSlices;
        this.appetite = new Appetite(nowNanos);
        this.missesToCount = Appetite.MISSES_TO_COUNT;
    }

    /** The bid's send can no longer be cancelled. */
    public void commit(long reservedNanos) {
        COMMITTED.addAndGet(this, reservedNanos);
        touch();
    }

    /** The bid was not sent, and never will be. */
    public void cancel(long reservedNanos) {
        AVAILABLE.addAndGet(this, reservedNanos);
        touch();
    }

    /** The budget day of this money, as an epoch day. */
    public int day() {
        return listing().day();
    }

    long availableNanos() {
        return availableNanos;
    }

    boolean reserve(long nanos) {
        for (long available = availableNanos; available >= nanos; available = availableNanos) {
            if (AVAILABLE.compareAndSet(this, available, available - nanos)) {
                return true;
            }
        }
        if (nanos > listing().bidNanos() && nanos > largeMissNanos) {
            largeMissNanos = nanos;
        }
        misses++;
        touch();
        return false;
    }

    Prospect prospect() {
        if (availableNanos >= listing().bidNanos()) {
            return Prospect.FUNDED;
        }
        return isCountingMisses() ? Prospect.COUNTING_MISSES : Prospect.NONE;
    }

    boolean isCountingMisses() {
        return missesToCount - misses > 0;
    }

    void countMisses(int most) {
        missesToCount = misses + most;
    }

    int collectMisses() {
        int newMisses = misses - missesCollected;
        missesCollected += newMisses;
        return Math.max(0, newMisses);
    }

    void deposit(long nanos) {
        AVAILABLE.addAndGet(this, nanos);
    }

    /** Returns to the broker as much of this as no thread has reserved. */
    void giveBack(long nanos) {
        returnedNanos += Math.min(nanos, AVAILABLE.getAndUpdate(this, available -> Math.max(0, available - nanos)));
    }

    /** Brings {@code usedNanos} up to date, and returns by how much. */
    long collectUsed() {
        touched = 0;
        long newlyUsed = committedNanos - usedNanos;
        usedNanos += newlyUsed;
        return newlyUsed;
    }

    /** The largest amount above one ordinary bid that was refused since the last call, or 0. */
    long collectLargeMiss() {
        long miss = largeMissNanos;
        if (miss > 0) {
            largeMissNanos = 0;
        }
        return miss;
    }

    private void touch() {
        if (touched == 0 && TOUCHED.compareAndSet(this, 0, 1)) {
            touchedSlices.add(this);
        }
    }
}
