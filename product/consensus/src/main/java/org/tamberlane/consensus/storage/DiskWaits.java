package org.tamberlane.consensus.storage;

import java.time.Duration;

/** Tells a disk that hangs from one that is slow, by the entries and votes that wait for it. Safe for any thread. */
public final class DiskWaits {
    /** An edit would wait for the rest of such a write and then for its own, which is all the time that it has. */
    public static final long HANG_NANOS = Duration.ofSeconds(5).toNanos();

    private int waiting;
    private long progressNanos;

    public synchronized void begin(long nowNanos) {
        if (waiting++ == 0) {
            progressNanos = nowNanos;
        }
    }

    public synchronized void end(long nowNanos) {
        waiting--;
        progressNanos = nowNanos;
    }

    public synchronized boolean hangs(long nowNanos) {
        return waiting > 0 && nowNanos - progressNanos >= HANG_NANOS;
    }
}
