package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;

/** Sums the time that went to one kind of work in the last second. */
final class LastSecond {
    private static final int SLOTS = 50;
    private static final long SLOT_NANOS = TimeUnit.SECONDS.toNanos(1) / SLOTS;

    private final long[] slots = new long[SLOTS];
    private int newest;
    private long newestSinceNanos;
    private long sumNanos;

    LastSecond(long nowNanos) {
        newestSinceNanos = nowNanos;
    }

    void add(long nanos, long nowNanos) {
        long passed = (nowNanos - newestSinceNanos) / SLOT_NANOS;
        newestSinceNanos += passed * SLOT_NANOS;
        for (long i = Math.min(passed, SLOTS); i > 0; i--) {
            newest = (newest + 1) % SLOTS;
            sumNanos -= slots[newest];
            slots[newest] = 0;
        }
        slots[newest] += nanos;
        sumNanos += nanos;
    }

    /** As of the last {@link #add}. */
    long nanos() {
        return sumNanos;
    }
}
