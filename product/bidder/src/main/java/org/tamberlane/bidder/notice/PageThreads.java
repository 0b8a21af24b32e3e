package org.tamberlane.bidder.notice;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.Node;

/**
 * The two threads that write and sync recent wins. The first does both, which saves a wake-up for each win. The second stands in for
 * it during a sync, so that no write waits for one. See journal/first-write.md.
 *
 * <p>A wait inside a call on a file may use up an unpark, so each thread looks for work just before it parks.
 */
final class PageThreads {
    private static final long LAST_WRITES_MILLIS = 100;

    private record Later(long dueNanos, Runnable task) {}

    private final Runnable write;
    private final Queue<Runnable> syncs = new ConcurrentLinkedQueue<>();
    /** It takes no lock, whose wait could use up an unpark too. */
    private final Queue<Later> later = new ConcurrentLinkedQueue<>();

    private final Thread first = Node.vitalThread("recent-sync").unstarted(this::keepWritingAndSyncing);
    private final Thread standIn = Node.vitalThread("recent-write").unstarted(this::keepStandingIn);
    private final AtomicBoolean writing = new AtomicBoolean();
    private volatile boolean writeIsDue;
    private volatile boolean syncing;
    private volatile boolean closed;

    PageThreads(Runnable write) {
        this.write = write;
        first.start();
        standIn.start();
    }

    /** The write then runs at least once, on one thread at a time. This neither blocks nor leaves garbage. */
    void writeSoon() {
        writeIsDue = true;
        LockSupport.unpark(syncing ? standIn : first);
    }

    /** Such tasks run one at a time, in order. */
    void sync(Runnable task) {
        if (!closed) {
            syncs.add(task);
            wakeFirst();
        }
    }

    /** The first thread keeps the time itself, since a timer's thread would have to wake too. These keep their order, so give all the same wait. */
    void syncAfter(long millis, Runnable task) {
        if (!closed) {
            later.add(new Later(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis), task));
            wakeFirst();
        }
    }

    private void wakeFirst() {
        if (!Thread.currentThread().equals(first)) {
            LockSupport.unpark(first);
        }
    }

    // The JVM leaves loops like these uncompiled for minutes, so their work is in other methods.
    private void keepWritingAndSyncing() {
        while (writeAndSync()) {}
    }

    private void keepStandingIn() {
        while (tryWrite() || await(null)) {}
    }

    private boolean writeAndSync() {
        if (!hasSyncs()) {
            return tryWrite() || await(later.peek());
        }
        syncing = true;
        if (writeIsDue) {
            LockSupport.unpark(standIn);
        }
        while (hasSyncs()) {
            syncs.remove().run();
        }
        syncing = false;
        return true;
    }

    /** Queues those that have fallen due. */
    private boolean hasSyncs() {
        for (Later next; (next = later.peek()) != null && System.nanoTime() - next.dueNanos >= 0; ) {
            syncs.add(later.remove().task);
        }
        return !syncs.isEmpty();
    }

    /** False if none is due, or if the other thread is writing, which will look again afterwards. */
    private boolean tryWrite() {
        if (!writeIsDue || !writing.compareAndSet(false, true)) {
            return false;
        }
        writeIsDue = false;
        write.run();
        writing.set(false);
        return true;
    }

    /** False once it is closed, and no write is left that this thread could make. */
    private boolean await(@Nullable Later next) {
        if (closed) {
            return writeIsDue && !writing.get();
        }
        if (next == null) {
            LockSupport.park(this);
        } else {
            LockSupport.parkNanos(this, next.dueNanos - System.nanoTime());
        }
        return true;
    }

    /** Waits a moment for the last writes and removals of pages. */
    void close() {
        closed = true;
        LockSupport.unpark(first);
        LockSupport.unpark(standIn);
        try {
            standIn.join(LAST_WRITES_MILLIS);
            first.join(LAST_WRITES_MILLIS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
