package org.tamberlane.ledger.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Hands items on together, so that they share a write or a log entry. After a quiet spell one goes at once, and the next
 * ones wait out a gap. Any thread may add.
 */
final class Batcher<T> {
    private final ScheduledExecutorService thread;
    private final long gapNanos;
    private final Consumer<List<T>> take;
    private List<T> waiting = new ArrayList<>();
    private long lastNanos;

    /** {@code take} runs on {@code thread}, and gets the items in order. */
    Batcher(ScheduledExecutorService thread, Duration gap, Consumer<List<T>> take) {
        this.thread = thread;
        this.gapNanos = gap.toNanos();
        this.take = take;
        this.lastNanos = System.nanoTime() - gapNanos;
    }

    /** False if the item is dropped, as the node is stopping. */
    synchronized boolean add(T item) {
        if (waiting.isEmpty() && !schedule(thread, this::handOn, lastNanos + gapNanos - System.nanoTime())) {
            return false;
        }
        waiting.add(item);
        return true;
    }

    /** False if the thread has ended. A stopping node's other threads may outlast it. */
    static boolean schedule(ScheduledExecutorService thread, Runnable task, long waitNanos) {
        try {
            var _ = thread.schedule(task, waitNanos, TimeUnit.NANOSECONDS);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void handOn() {
        List<T> batch;
        synchronized (this) {
            batch = waiting;
            waiting = new ArrayList<>();
            lastNanos = System.nanoTime();
        }
        take.accept(batch);
    }
}
