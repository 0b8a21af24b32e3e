package org.tamberlane.consensus.transport;

import java.time.Duration;

/** Tells a disk that hangs from one that is slow, by the entries and votes that wait for it. Safe for any thread. */
final class DiskWaits {
    /** An edit would wait for the rest of such a write and then for its own, which is all the time that it has. */
    private static final long HANG_NANOS = Duration.ofSeconds(5).toNanos();

    private int waiting;
    private long progressNanos;

    synchronized void begin(long nowNanos) {
        if (waiting++ == 0) {
            progressNanos = nowNanos;
        }
    }

    synchronized void end(long nowNanos) {
        waiting--;
        progressNanos = nowNanos;
    }

    synchronized boolean hangs(long nowNanos) {
        return waiting > 0 && nowNanos - progressNanos >= HANG_NANOS;
    }
}
