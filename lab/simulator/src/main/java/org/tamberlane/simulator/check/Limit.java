package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.List;

/** A budget, and for how long the higher ones before it still excuse a bid. */
final class Limit {
    private record Earlier(long nanos, long replacedMillis) {}

    private final List<Earlier> earlier = new ArrayList<>();
    private long nanos;

    long nanos() {
        return nanos;
    }

    void set(long changedNanos, long nowMillis) {
        if (changedNanos != nanos) {
            earlier.add(new Earlier(nanos, nowMillis));
            nanos = changedNanos;
        }
    }

    /** How long ago the limit last allowed this much: 0 if it does now, and {@code Long.MAX_VALUE} if it never did. */
    long millisSinceItAllowed(long amountNanos, long nowMillis) {
        if (amountNanos <= nanos) {
            return 0;
        }
        for (Earlier each : earlier.reversed()) {
            if (amountNanos <= each.nanos) {
                return nowMillis - each.replacedMillis;
            }
        }
        return Long.MAX_VALUE;
    }
}
