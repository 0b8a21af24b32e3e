package org.tamberlane.escrow.wallet;

import java.util.ArrayDeque;
import org.tamberlane.escrow.Terms;

/** When the wallet's own thread lately stood still or was busy. It sent no renewal then, and read no reply. */
final class OwnStalls {
    /** Ticks are 100 ms apart at most. */
    private static final long USUAL_GAP_NANOS = 150 * Terms.NANOS_PER_MILLI;

    private static final int MOST_REMEMBERED = 32;

    private record Stall(long endNanos, long nanos) {}

    private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
    private long tickedNanos;

    OwnStalls(long nowNanos) {
        tickedNanos = nowNanos;
    }

    /** Says whether this tick ends a stall. */
    boolean tick(long nowNanos) {
        long lateNanos = nowNanos - tickedNanos - USUAL_GAP_NANOS;
        tickedNanos = nowNanos;
        if (lateNanos > 0) {
            if (stalls.size() == MOST_REMEMBERED) {
                stalls.remove();
            }
            stalls.add(new Stall(nowNanos, lateNanos));
        }
        return lateNanos > 0;
    }

    long nanosSince(long startNanos) {
        long total = 0;
        for (Stall stall : stalls) {
            total += Math.clamp(stall.endNanos - startNanos, 0, stall.nanos);
        }
        return total;
    }

    /** How much of a wait that lasts until now the thread was there for. */
    long awakeNanos(long waitNanos, long nowNanos) {
        return waitNanos - nanosSince(nowNanos - waitNanos);
    }
}
