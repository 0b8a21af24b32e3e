package org.tamberlane.delivery.world;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.escrow.Terms;

/** Virtual time in fixed steps, and what is due at each. */
public final class Clock {
    public static final long STEP_MILLIS = 10;
    private static final int SLOTS = 1 << 14;

    private final long startWallMillis;
    private final List<List<Runnable>> slots =
            Stream.<List<Runnable>>generate(ArrayList::new).limit(SLOTS).toList();
    private long step;

    Clock(long startWallMillis) {
        this.startWallMillis = startWallMillis;
    }

    /** Delays are rounded up to a step, and must be under two minutes. */
    void after(long millis, Runnable action) {
        slots.get((int) ((step + Math.max(1, Math.ceilDiv(millis, STEP_MILLIS))) % SLOTS))
                .add(action);
    }

    void advance() {
        List<Runnable> due = slots.get((int) (++step % SLOTS));
        due.forEach(Runnable::run);
        due.clear();
    }

    long step() {
        return step;
    }

    public long millis() {
        return step * STEP_MILLIS;
    }

    public long wallMillis() {
        return startWallMillis + millis();
    }

    long nanos() {
        return millis() * Terms.NANOS_PER_MILLI;
    }
}
