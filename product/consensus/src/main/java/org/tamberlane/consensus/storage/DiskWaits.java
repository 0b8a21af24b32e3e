package org.tamberlane.consensus.storage;

import java.time.Duration;

/** Tells a disk that hangs from one that is slow, by the entries and votes that wait for it. Safe for any thread. */
public final class DiskWaits {
    /** An edit would wait for the rest of such a write and then for its own, which is all the time that it has. */
    private static final long MOST_HANG_NANOS = Duration.ofSeconds(5).toNanos();

    /** A quick disk may at any time become the slowest on which a ledger works, which takes 1.3 s for a sync. */
    private static final long LEAST_HANG_NANOS = Duration.ofMillis(1500).toNanos();

    /** A vote takes several syncs where an entry takes one. */
    private static final int WAITS_TO_HANG = 4;

    /** It fades with each later wait. A disk counts as slow until it has shown otherwise. */
    private long slowestNanos = MOST_HANG_NANOS / WAITS_TO_HANG;

    private int waiting;
    private long progressNanos;

    public synchronized void begin(long nowNanos) {
        if (waiting++ == 0) {
            progressNanos = nowNanos;
        }
    }

    public synchronized void end(long nowNanos) {
        waiting--;
        slowestNanos = Math.clamp(nowNanos - progressNanos, slowestNanos - slowestNanos / 8, MOST_HANG_NANOS);
        progressNanos = nowNanos;
    }

    public synchronized boolean hangs(long nowNanos) {
        return waiting > 0
                && nowNanos - progressNanos
                        >= Math.clamp(WAITS_TO_HANG * slowestNanos, LEAST_HANG_NANOS, MOST_HANG_NANOS);
    }

    public synchronized boolean hasStoodStillFor(Duration time, long nowNanos) {
        return waiting > 0 && nowNanos - progressNanos >= time.toNanos();
    }
}
