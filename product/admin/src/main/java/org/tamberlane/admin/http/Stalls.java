package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;

/** Notices when this process has stood still, as a frozen one does, and keeps what it had seen of the ledger until then and long ago. */
public final class Stalls {
    public static final long TICK_MILLIS = 25;

    private static final long SHORTEST_NANOS = Duration.ofMillis(75).toNanos();

    /** Long enough for a sender to give up on a proxy, which may keep its connection open. */
    private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

    /** A request that lay in the kernel is read within this long of a stall's end, or within half of a shorter stall. */
    private static final long WAKING_NANOS = Duration.ofMillis(500).toNanos();

    /** Longer than Linux goes on sending what was written to a socket that has been closed. */
    private static final long LONG_AGO_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MEMORY_NANOS = Duration.ofHours(1).toNanos();

    /**
     * @param awakeNanos when it ended, on a clock that leaves stalls out
     * @param before the node's position when it began
     */
    record Stall(long awakeNanos, long nanos, @Nullable Position before) {
        boolean isLong() {
            return nanos >= LONG_NANOS;
        }
    }

    private final LongSupplier clock;
    private final Supplier<Seen> seen;
    private final Deque<Stall> stalls = new ArrayDeque<>();
    private final NavigableMap<Long, Position> positionByAwakeNanos = new TreeMap<>();
    private @Nullable Long tickedNanos;
    private @Nullable Position tickedAt;
    private long awakeNanos;

    public Stalls(LongSupplier clock, Supplier<Seen> seen) {
        this.clock = clock;
        this.seen = seen;
    }

    /** Returns how long the node has been awake since its first tick. Any thread may call it, as any may wake first. */
    public synchronized long tick() {
        // Before the clock is read, so that it holds nothing from after a stall.
        Position position = seen.get().position();
        long nowNanos = clock.getAsLong();
        long gapNanos = tickedNanos == null ? 0 : nowNanos - tickedNanos;
        boolean stalled = gapNanos >= SHORTEST_NANOS;
        awakeNanos += stalled ? Duration.ofMillis(TICK_MILLIS).toNanos() : gapNanos;
        if (stalled) {
            stalls.add(new Stall(awakeNanos, gapNanos, tickedAt));
        }
        while (!stalls.isEmpty() && awakeNanos - stalls.getFirst().awakeNanos > MEMORY_NANOS) {
            stalls.removeFirst();
        }
        if (position != null && positionByAwakeNanos.ceilingKey(awakeNanos - SAMPLE_NANOS) == null) {
            positionByAwakeNanos.put(awakeNanos, position);
            positionByAwakeNanos.headMap(awakeNanos - 2 * LONG_AGO_NANOS).clear();
        }
        tickedNanos = nowNanos;
        tickedAt = position;
        return awakeNanos;
    }

    /** From before any request was sent that a network or this node's queues can still hold. Null if the node is younger. */
    synchronized @Nullable Position longAgo() {
        Map.Entry<Long, Position> sample = positionByAwakeNanos.floorEntry(awakeNanos - LONG_AGO_NANOS);
        return sample == null ? null : sample.getValue();
    }

    /** Those that a request may have waited through, before or since it was queued at this time of {@link #tick}'s. Oldest first. */
    synchronized List<Stall> around(long queuedNanos) {
        tick();
        return stalls.reversed().stream()
                .takeWhile(stall -> queuedNanos - stall.awakeNanos < WAKING_NANOS)
                .filter(stall -> queuedNanos - stall.awakeNanos < stall.nanos / 2)
                .toList()
                .reversed();
    }
}
