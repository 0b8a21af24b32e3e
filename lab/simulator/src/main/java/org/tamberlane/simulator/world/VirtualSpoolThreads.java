package org.tamberlane.simulator.world;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.tamberlane.escrow.spool.SpoolThreads;

/** The threads of one process's spool. A task takes the disk's time, and then happens all at once. */
final class VirtualSpoolThreads implements SpoolThreads {
    private static final long STALL_POLL_MILLIS = 100;

    private final BidderNode bidder;
    private final VirtualDisk disk;
    /** The first of each is under way. */
    private final Map<Job, ArrayDeque<Runnable>> tasksByJob = new EnumMap<>(Job.class);

    private Runnable firstWrite = () -> {};
    private boolean firstWriteIsDue;
    private boolean closed;

    VirtualSpoolThreads(BidderNode bidder, VirtualDisk disk) {
        this.bidder = bidder;
        this.disk = disk;
    }

    @Override
    public Executor control() {
        return task -> {
            if (!closed) {
                task.run();
            }
        };
    }

    @Override
    public void run(Job job, long afterMillis, Runnable task) {
        if (job == Job.COUNT) {
            task.run();
        } else if (afterMillis > 0) {
            bidder.runAfter(afterMillis, () -> run(job, 0, task));
        } else if (!closed) {
            ArrayDeque<Runnable> tasks = tasksByJob.computeIfAbsent(job, _ -> new ArrayDeque<>());
            tasks.add(task);
            if (tasks.size() == 1) {
                begin(job, tasks);
            }
        }
    }

    private void begin(Job job, ArrayDeque<Runnable> tasks) {
        bidder.runAfter(disk.millisFor(job), () -> finish(job, tasks));
    }

    private void finish(Job job, ArrayDeque<Runnable> tasks) {
        if (isStalled(job)) {
            bidder.runAfter(STALL_POLL_MILLIS, () -> finish(job, tasks));
            return;
        }
        tasks.element().run();
        tasks.remove();
        if (!tasks.isEmpty()) {
            begin(job, tasks);
        }
    }

    private boolean isStalled(Job job) {
        return disk.health() == VirtualDisk.Health.STALLED && job != Job.READ && job != Job.REREAD;
    }

    /** Its writes go to the kernel's cache, so a slow disk does not hold them up. */
    @Override
    public Runnable startFirstWriter(Runnable step) {
        firstWrite = step;
        return () -> {
            if (!firstWriteIsDue) {
                firstWriteIsDue = true;
                writeFirst(0);
            }
        };
    }

    private void writeFirst(long afterMillis) {
        bidder.runAfter(afterMillis, () -> {
            if (isStalled(Job.APPEND)) {
                writeFirst(STALL_POLL_MILLIS);
            } else {
                firstWriteIsDue = false;
                firstWrite.run();
            }
        });
    }

    /** The last writes and removals of pages are still made. */
    @Override
    public void close() {
        if (!isStalled(Job.APPEND)) {
            firstWrite.run();
        }
        closed = true;
    }

    void kill() {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    /** The tasks that have begun, and that the disk has not stalled. */
    List<Runnable> underWay() {
        return tasksByJob.entrySet().stream()
                .filter(each -> !each.getValue().isEmpty() && !isStalled(each.getKey()))
                .map(each -> each.getValue().element())
                .toList();
    }
}
