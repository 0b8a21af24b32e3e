package org.tamberlane.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.job.Job;

/** Whether a node should be sent work. {@code /readyz} needs every check to pass, and {@code /readyz/NAME} one. */
public final class Readiness {
    /** Every check's reason once the node has been told to stop. */
    public static final String DRAINING = "draining";

    private static final long STUCK_SECONDS = 5;

    private final Map<String, Supplier<Optional<String>>> checksByName = new ConcurrentSkipListMap<>();
    private volatile @Nullable Balanced balanced;
    private volatile boolean draining;
    private volatile long beatNanos = System.nanoTime();

    /** Adds a check, which gives the reason if the node is not ready. Any thread may call it, so it must not block. */
    public void add(String name, Supplier<Optional<String>> whyNotReady) {
        checksByName.put(name, whyNotReady);
    }

    public void speakFor(Balanced node) {
        balanced = node;
    }

    Optional<Balanced> balanced() {
        return Optional.ofNullable(balanced);
    }

    public boolean isDraining() {
        return draining;
    }

    public boolean passes(String name) {
        return whyNotReady(name).isEmpty();
    }

    /** Each failing check's name and reason. */
    public List<String> problems() {
        return names().stream()
                .flatMap(name -> whyNotReady(name).map(reason -> name + ": " + reason).stream())
                .toList();
    }

    /** The checks read what this thread last wrote, so none passes while it is stuck. */
    void watch(ScheduledExecutorService thread) {
        new Job("heartbeat", thread, Duration.ofSeconds(1), () -> beatNanos = System.nanoTime()).start();
    }

    void startDraining() {
        draining = true;
    }

    Set<String> names() {
        return checksByName.keySet();
    }

    Optional<String> whyNotReady(String name) {
        if (System.nanoTime() - beatNanos > TimeUnit.SECONDS.toNanos(STUCK_SECONDS)) {
            return Optional.of("the thread of its links has been stuck for over " + STUCK_SECONDS + " s");
        }
        return draining
                ? Optional.of(DRAINING)
                : checksByName.getOrDefault(name, Optional::empty).get();
    }
}
