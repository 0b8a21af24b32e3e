package org.tamberlane.http;

import java.util.concurrent.atomic.AtomicLong;

/** Lets other threads see whether a loop still turns. One that has hung or died does not. */
final class Pulse {
    private static final long RESTING = Long.MIN_VALUE;

    private final AtomicLong beatNanos = new AtomicLong(RESTING);

    void beat() {
        beatNanos.setRelease(System.nanoTime());
    }

    /** Says that the loop waits for work, which may take any time. */
    void rest() {
        beatNanos.setRelease(RESTING);
    }

    boolean hasStoppedFor(long nanos) {
        long nowNanos = System.nanoTime();
        long lastNanos = beatNanos.get();
        return lastNanos != RESTING && nowNanos - lastNanos > nanos;
    }
}
