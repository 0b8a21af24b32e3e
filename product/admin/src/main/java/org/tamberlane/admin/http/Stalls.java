package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Notices when this process has stood still, as a frozen one does. It sees none before its first tick. */
public final class Stalls {
    public static final long TICK_MILLIS = 100;

    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A request that lay in the kernel through a stall is read within this long of its end. */
    private static final long WAKING_NANOS = Duration.ofMillis(500).toNanos();

    private final LongSupplier clock;
    private @Nullable Long tickedNanos;
    private @Nullable Long wokeNanos;

    public Stalls(LongSupplier clock) {
        this.clock = clock;
    }

    long nowNanos() {
        return clock.getAsLong();
    }

    public synchronized void tick() {
        long nowNanos = nowNanos();
        if (tickedNanos != null && nowNanos - tickedNanos >= STALL_NANOS) {
            wokeNanos = nowNanos;
        }
        tickedNanos = nowNanos;
    }

    /** Whether a request that was read at this time may have waited through one, before then or since. */
    synchronized boolean heldUp(long readNanos) {
        if (tickedNanos != null) {
            // The caller may have woken before the thread that ticks.
            tick();
        }
        return wokeNanos != null && readNanos - wokeNanos < WAKING_NANOS;
    }
}
