package org.tamberlane.escrow.spool;

import java.util.concurrent.Executor;

/** Where a spool's work runs. Each job has a thread of its own, as a disk that stalls one can often still do another. */
public interface SpoolThreads extends AutoCloseable {
    enum Job {
        APPEND,
        READ,
        REREAD,
        REMOVE,
        COUNT,
        SYNC_PAGES
    }

    /** The thread on which results complete. */
    Executor control();

    /** A job's tasks run one at a time, in the order in which they fall due. */
    void run(Job job, long afterMillis, Runnable task);

    /**
     * Starts the first writer of wins, which never waits for a job. Returns what wakes it, after which {@code step} runs at least once.
     * The threads that bid call that, so it must neither block nor leave garbage.
     */
    Runnable startFirstWriter(Runnable step);

    @Override
    void close();

    default Executor of(Job job) {
        return task -> run(job, 0, task);
    }
}
