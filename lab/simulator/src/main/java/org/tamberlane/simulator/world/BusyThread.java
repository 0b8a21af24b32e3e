package org.tamberlane.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;
import org.tamberlane.escrow.message.Message;

/** A node's one thread. It takes messages and ticks in order, and pays for {@link Work#items all} that it reads or sends. */
final class BusyThread {
    private final Node node;
    private final Scheduler scheduler;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private long busyUntilNanos;
    private boolean hasTick;

    long nanosPerItem;

    BusyThread(Node node, Scheduler scheduler) {
        this.node = node;
        this.scheduler = scheduler;
    }

    void read(Node from, Message message) {
        add(() -> {
            payFor(message);
            node.onMessage(from, message);
        });
    }

    void tick() {
        if (!hasTick) {
            hasTick = true;
            add(() -> {
                hasTick = false;
                node.onTick();
            });
        }
    }

    void payFor(Message message) {
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.nanos()) + Work.items(message) * nanosPerItem;
    }

    private void add(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            work();
        }
    }

    private void work() {
        while (!tasks.isEmpty()) {
            long waitMillis = (busyUntilNanos - scheduler.nanos()) / Scheduler.NANOS_PER_MILLI;
            if (waitMillis > 0) {
                node.runAfter(waitMillis, this::work);
                return;
            }
            tasks.element().run();
            tasks.remove();
        }
    }
}
