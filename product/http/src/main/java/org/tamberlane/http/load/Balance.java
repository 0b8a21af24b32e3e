package org.tamberlane.http.load;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which threads serve the connections: as few as carry the load with ease, since each pays for its own wake-ups, and all
 * of them before any falls behind. Threads are known by their numbers, and how busy they are is a share of the time.
 */
public final class Balance {
    /** A thread that is busier hands connections to one with room. */
    static final double SPLIT_ABOVE = 0.75;
    /** Two threads' connections go to one if it would be no busier than this. */
    static final double JOIN_BELOW = 0.6;

    static final long JOIN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double LEAST_GAP = 0.1;
    private static final double RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final double USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long JOIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Hand this share of the connections to that thread. */
    public record Move(int to, double share) {}

    private final double[] recent;
    private final double[] usual;
    private final long[] joinsAtNanos;

    public Balance(int threads, long nowNanos) {
        recent = new double[threads];
        usual = new double[threads];
        joinsAtNanos = new long[threads];
        Arrays.fill(joinsAtNanos, nowNanos);
    }

    /** The thread that should take a new connection. */
    public synchronized int placeNew() {
        return firstBelow(JOIN_BELOW);
    }

    /** Of all threads together, over about the last half second. */
    public synchronized double busyShare() {
        return Arrays.stream(usual).average().orElseThrow();
    }

    /** The first thread that is less busy than this, or else the least busy. */
    private int firstBelow(double busy) {
        int least = 0;
        for (int each = 0; each < recent.length && recent[least] >= busy; each++) {
            least = recent[each] < recent[least] ? each : least;
        }
        return least;
    }

    /** Hears that a thread has no connections, and so will not report. */
    public synchronized void idle(int thread) {
        recent[thread] = usual[thread] = 0;
    }

    /** Hears how busy a thread was since its last report. One that is {@code behind} can't wait for an average to show it. */
    public synchronized @Nullable Move report(int thread, double busy, boolean behind, long sinceNanos, long nowNanos) {
        recent[thread] += Math.min(1, behind ? 1 : sinceNanos / RECENT_NANOS) * (busy - recent[thread]);
        usual[thread] += Math.min(1, sinceNanos / USUAL_NANOS) * (busy - usual[thread]);
        return recent[thread] > SPLIT_ABOVE ? split(thread, nowNanos) : join(thread, nowNanos);
    }

    private @Nullable Move split(int from, long nowNanos) {
        int to = firstBelow(recent[from] / 2);
        double gap = recent[from] - recent[to];
        if (gap < LEAST_GAP) {
            return null;
        }
        joinsAtNanos[from] = joinsAtNanos[to] = nowNanos + JOIN_AFTER_NANOS;
        return move(from, to, gap / 2 / recent[from]);
    }

    private @Nullable Move join(int from, long nowNanos) {
        for (int to = 0; to < from && nowNanos - joinsAtNanos[from] >= 0; to++) {
            if (Math.max(recent[from] + recent[to], usual[from] + usual[to]) < JOIN_BELOW) {
                joinsAtNanos[from] = nowNanos + JOIN_RETRY_NANOS;
                return move(from, to, 1);
            }
        }
        return null;
    }

    /** Books the move at once, so that other threads don't count on the same room. */
    private Move move(int from, int to, double share) {
        recent[to] += share * recent[from];
        recent[from] -= share * recent[from];
        usual[to] += share * usual[from];
        usual[from] -= share * usual[from];
        return new Move(to, share);
    }
}
