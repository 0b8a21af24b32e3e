package org.tamberlane.escrow.flow;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;

/**
 * How many bytes of bulk may be on their way over one connection: what it carries in a round trip and a short wait. So
 * control meets no long queue, even in an uplink that it shares with this connection. The receiver acknowledges each chunk
 * as it arrives.
 *
 * <p>A late acknowledgement may mean a queue, a longer way or a busy receiver, so lateness alone never shrinks the window.
 * It starts a <em>probe</em>: the link is left to empty, which shows its rate, and the next chunk shows its round trip.
 */
final class LinkWindow {
    /** So little is no queue. */
    private static final int LEAST = 4 << 10;

    /** About what a new TCP connection sends in two round trips. */
    private static final int FIRST = 32 << 10;

    private static final int MOST = 16 << 20;
    private static final int CHUNKS = 8;
    private static final int LARGEST_CHUNK = 128 << 10;

    // Waits beyond the round trip. The turns at the two ends add up to 45 ms.
    private static final long UNQUEUED_NANOS = 25 * Terms.NANOS_PER_MILLI;
    private static final long AIMED_NANOS = 75 * Terms.NANOS_PER_MILLI;
    private static final long LATE_NANOS = 125 * Terms.NANOS_PER_MILLI;

    /** A way that has grown only a little longer makes nothing late, so a full window is probed this often too. */
    private static final long PROBE_GAP_NANOS = 5_000 * Terms.NANOS_PER_MILLI;

    /** A window is spread over its round trip, or this long at most, in bursts of a turn. */
    private static final long LONGEST_SPREAD_NANOS = 500 * Terms.NANOS_PER_MILLI;

    private static final long BURST_NANOS = 25 * Terms.NANOS_PER_MILLI;

    /** What has gone unused for this long says nothing of the link any more. */
    private static final long UNUSED_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private record Sent(int bytes, int underWay, long nanos) {}

    private static final class Probe {
        final int sizeBefore;
        final long roundTripBeforeNanos;
        boolean isDraining = true;

        /** The bytes that have arrived after the first arrival, or -1 before that. */
        long drained = -1;

        long firstNanos;
        long lastNanos;

        Probe(int sizeBefore, long roundTripBeforeNanos) {
            this.sizeBefore = sizeBefore;
            this.roundTripBeforeNanos = roundTripBeforeNanos;
        }

        void arrived(int bytes, long nowNanos) {
            firstNanos = drained < 0 ? nowNanos : firstNanos;
            drained = drained < 0 ? 0 : drained + bytes;
            lastNanos = nowNanos;
        }

        /** What arrives all at once has waited for the receiver, and not for the link. */
        long fitting(long roundTripNanos) {
            long drainNanos = lastNanos - firstNanos;
            return drainNanos < BURST_NANOS ? MOST : drained * (roundTripNanos + AIMED_NANOS) / drainNanos;
        }
    }

    private final ArrayDeque<Sent> sent = new ArrayDeque<>();
    private int size = FIRST;
    private int underWay;
    private long dueNanos;

    /** Zero until it is measured. */
    private long roundTripNanos;

    private long measuredNanos;

    private int mostUsed;
    private long usedSinceNanos;

    /** The last probe found the link about full. Otherwise the window doubles in each round trip. */
    private boolean hasMetQueue;

    /** From the start of a probe until the arrival of the first chunk after it. */
    private @Nullable Probe probe;

    LinkWindow(long nowNanos) {
        dueNanos = nowNanos;
        measuredNanos = nowNanos;
        usedSinceNanos = nowNanos;
    }

    /** The most bytes that the next chunk may have, or zero if it must wait. */
    int room(long nowNanos) {
        probeIfLate(nowNanos);
        if (nowNanos - usedSinceNanos >= UNUSED_NANOS) {
            boolean idle = nowNanos - usedSinceNanos >= 2 * UNUSED_NANOS;
            size = Math.min(size, Math.max(FIRST, idle ? 0 : 2 * mostUsed));
            hasMetQueue &= !idle;
            mostUsed = underWay;
            usedSinceNanos = nowNanos;
        }
        int chunk = underWay == 0 && probe != null ? LEAST / 2 : Math.clamp(size / CHUNKS, LEAST / 2, LARGEST_CHUNK);
        boolean full = underWay + chunk > size;
        if (full && probe == null && nowNanos - measuredNanos >= PROBE_GAP_NANOS) {
            probe = new Probe(size, roundTripNanos);
        }
        return full || (probe != null && probe.isDraining) || waitNanos(nowNanos) > 0 ? 0 : chunk;
    }

    /** How long the next chunk must wait even if it has room. */
    long waitNanos(long nowNanos) {
        return Math.max(0, dueNanos - nowNanos);
    }

    void sent(int bytes, long nowNanos) {
        underWay += bytes;
        mostUsed = Math.max(mostUsed, underWay);
        sent.add(new Sent(bytes, underWay, nowNanos));
        dueNanos = nowNanos
                + Math.max(dueNanos - nowNanos, -BURST_NANOS)
                + Math.min(roundTripNanos, LONGEST_SPREAD_NANOS) * bytes / size;
    }

    /** @throws java.util.NoSuchElementException if no chunk is on its way */
    void arrived(long nowNanos) {
        probeIfLate(nowNanos);
        Sent chunk = sent.remove();
        underWay -= chunk.bytes;
        long tookNanos = Math.max(1, nowNanos - chunk.nanos);
        if (chunk.underWay <= LEAST || tookNanos < roundTripNanos) {
            roundTripNanos = tookNanos;
            measuredNanos = nowNanos;
        }
        if (probe == null) {
            boolean doubles = !hasMetQueue && tookNanos - roundTripNanos < UNQUEUED_NANOS;
            double spare = doubles ? 2 : (double) (roundTripNanos + AIMED_NANOS) / tookNanos;
            size = Math.clamp((long) (chunk.underWay * spare), size, MOST);
            return;
        }
        boolean ends = !probe.isDraining;
        if (probe.isDraining) {
            probe.arrived(chunk.bytes, nowNanos);
            probe.isDraining = underWay > 0;
        }
        long fitting = probe.fitting(roundTripNanos);
        size = Math.clamp(fitting, 2 * LEAST, probe.sizeBefore);
        if (ends) {
            hasMetQueue = fitting < size + size / 4 && roundTripNanos < probe.roundTripBeforeNanos + AIMED_NANOS;
            probe = null;
        }
    }

    private void probeIfLate(long nowNanos) {
        boolean isLate = underWay > LEAST && nowNanos - sent.element().nanos > roundTripNanos + LATE_NANOS;
        if (isLate && roundTripNanos > 0 && probe == null) {
            probe = new Probe(size, roundTripNanos);
        }
    }
}
