package org.tamberlane.node;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tamberlane.node.job.Job;

/** Ends a drain that hangs, unless its service {@link Service#needsMoreTime needs more time}. */
final class DrainLimit {
    private static final Duration LIMIT = Duration.ofSeconds(25);
    /** What a service gets for the rest of its drain, once it has stopped asking for time. */
    private static final Duration REST = Duration.ofSeconds(15);

    private static final Duration LOOK_GAP = Duration.ofMillis(100);

    private final Consumer<Throwable> crash;
    private volatile BooleanSupplier needsMoreTime = () -> false;
    private Duration allowed = LIMIT;

    DrainLimit(Consumer<Throwable> crash) {
        this.crash = crash;
    }

    void spareWhile(BooleanSupplier condition) {
        needsMoreTime = condition;
    }

    void start() {
        long startNanos = System.nanoTime();
        var thread = Executors.newSingleThreadScheduledExecutor(
                Node.vitalThread("drain-limit").factory());
        new Job("drain-limit", thread, LOOK_GAP, () -> look(Duration.ofNanos(System.nanoTime() - startNanos))).start();
    }

    void look(Duration elapsed) {
        if (needsMoreTime.getAsBoolean() && elapsed.plus(REST).compareTo(allowed) > 0) {
            allowed = elapsed.plus(REST);
        }
        if (elapsed.compareTo(allowed) >= 0) {
            crash.accept(new IllegalStateException("still draining after " + elapsed.toSeconds() + " s"));
        }
    }
}
