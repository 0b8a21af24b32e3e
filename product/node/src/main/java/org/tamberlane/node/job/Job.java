package org.tamberlane.node.job;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that repeats. An executor silently drops such a task at its first exception, so all of it is scheduled here.
 * A step that fails is tried again. One that could leave money half moved must end the process itself.
 */
public final class Job {
    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    /** Weak, so that a job goes with its executor. */
    private static final Set<Job> ALL = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private final String name;
    private final Duration pause;
    private final Runnable step;
    private final ScheduledExecutorService thread;
    private volatile long dueNanos = System.nanoTime();
    private boolean isFailing;

    public Job(String name, ScheduledExecutorService thread, Duration pause, Runnable step) {
        this.name = name;
        this.thread = thread;
        this.pause = pause;
        this.step = step;
    }

    /** Runs it from now until its executor is shut down. */
    public void start() {
        var _ = startAfter(Duration.ZERO);
    }

    /** Runs it after one pause, and returns what ends it. */
    public Runnable startLater() {
        return startAfter(pause);
    }

    /** By name, how long ago each job of this process should have begun a run that succeeds. So a hang shows too. */
    public static Map<String, Duration> overdue() {
        long nowNanos = System.nanoTime();
        return List.copyOf(ALL).stream()
                .filter(job -> !job.thread.isShutdown())
                .collect(Collectors.toMap(
                        job -> job.name,
                        job -> Duration.ofNanos(Math.max(0, nowNanos - job.dueNanos)),
                        BinaryOperator.maxBy(Comparator.<Duration>naturalOrder())));
    }

    private Runnable startAfter(Duration wait) {
        dueNanos = System.nanoTime() + wait.toNanos();
        Future<?> runs =
                thread.scheduleWithFixedDelay(this::run, wait.toNanos(), pause.toNanos(), TimeUnit.NANOSECONDS);
        ALL.add(this);
        return () -> {
            runs.cancel(false);
            ALL.remove(this);
        };
    }

    private void run() {
        try {
            step.run();
            dueNanos = System.nanoTime() + pause.toNanos();
            if (isFailing) {
                isFailing = false;
                LOG.info("The job {} works again", name);
            }
        } catch (RuntimeException | Error e) {
            if (!isFailing) {
                isFailing = true;
                LOG.warn("The job {} failed, and is tried again until it works", name, e);
            }
        }
    }
}
