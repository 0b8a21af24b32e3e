package org.tamberlane.escrow.wallet;

import java.util.Queue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.lease.ShowingDelay;
import org.tamberlane.escrow.message.Listing;

/**
 * A bidder's money for one campaign. Bidding threads reserve from it, then commit or cancel exactly what they
 * reserved. The account's totals belong to the wallet's thread, which catches them up when the slice is touched.
 */
public final class Slice extends HeldAccount {
    private static final AtomicLongFieldUpdater<Slice> AVAILABLE =
            AtomicLongFieldUpdater.newUpdater(Slice.class, "availableNanoUsd");
    private static final AtomicLongFieldUpdater<Slice> COMMITTED =
            AtomicLongFieldUpdater.newUpdater(Slice.class, "committedNanoUsd");
    private static final AtomicIntegerFieldUpdater<Slice> TOUCHED =
            AtomicIntegerFieldUpdater.newUpdater(Slice.class, "touched");

    private final Queue<Slice> touchedSlices;
    final SliceSizer sizer;

    private volatile long availableNanoUsd;
    private volatile long committedNanoUsd;
    private volatile long largeMissNanoUsd;
    private volatile int touched;

    /** Counted without synchronisation, as an estimate will do. */
    private int misses;

    private int missesToCount;
    private int missesCollected;

    /** Kept by the lease: whether it is due another look even if untouched. */
    boolean underReview;

    Slice(Listing listing, Queue<Slice> touchedSlices, long nowNanos) {
        super(listing);
        this.touchedSlices = touchedSlices;
        this.sizer = new SliceSizer(nowNanos);
        this.missesToCount = SliceSizer.MISSES_TO_COUNT;
    }

    /** Takes a bid's {@link ShowingDelay}, without synchronisation, as an estimate will do. */
    public void noteDelay(int seconds) {
        delaySeconds = ShowingDelay.blend(delaySeconds, seconds);
    }

    /** The bid's send can no longer be cancelled. */
    public void commit(long reservedNanoUsd) {
        COMMITTED.addAndGet(this, reservedNanoUsd);
        touch();
    }

    /** The bid was not sent, and never will be. */
    public void cancel(long reservedNanoUsd) {
        AVAILABLE.addAndGet(this, reservedNanoUsd);
        touch();
    }

    /** The budget day of this money, as an epoch day. */
    public int day() {
        return listing().day();
    }

    long availableNanoUsd() {
        return availableNanoUsd;
    }

    boolean reserve(long nanoUsd) {
        for (long available = availableNanoUsd; available >= nanoUsd; available = availableNanoUsd) {
            if (AVAILABLE.compareAndSet(this, available, available - nanoUsd)) {
                return true;
            }
        }
        if (nanoUsd > listing().bidNanoUsd() && nanoUsd > largeMissNanoUsd) {
            largeMissNanoUsd = nanoUsd;
        }
        misses++;
        touch();
        return false;
    }

    FundingState fundingState() {
        if (availableNanoUsd >= listing().bidNanoUsd()) {
            return FundingState.FUNDED;
        }
        return isCountingMisses() ? FundingState.COUNTING_MISSES : FundingState.NONE;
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

    void deposit(long nanoUsd) {
        AVAILABLE.addAndGet(this, nanoUsd);
    }

    /** Returns to the broker as much of this as no thread has reserved. */
    void giveBack(long nanoUsd) {
        returnedNanoUsd +=
                Math.min(nanoUsd, AVAILABLE.getAndUpdate(this, available -> Math.max(0, available - nanoUsd)));
    }

    /** Brings {@code usedNanoUsd} up to date, and returns by how much. */
    long collectUsed() {
        touched = 0;
        long newlyUsed = committedNanoUsd - usedNanoUsd;
        usedNanoUsd += newlyUsed;
        return newlyUsed;
    }

    /** The largest amount above one ordinary bid that was refused since the last call, or 0. */
    long collectLargeMiss() {
        long miss = largeMissNanoUsd;
        if (miss > 0) {
            largeMissNanoUsd = 0;
        }
        return miss;
    }

    private void touch() {
        if (touched == 0 && TOUCHED.compareAndSet(this, 0, 1)) {
            touchedSlices.add(this);
        }
    }
}
