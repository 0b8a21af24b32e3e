package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.spool.SpoolFiles;
import org.tamberlane.escrow.spool.SpoolThreads;
import org.tamberlane.node.Node;

/** The threads of one shard's spool. They drop what they are given once they are closed, as a last tick or receipt may still come. */
public final class SpoolExecutors implements SpoolThreads {
    private static final long LAST_WRITES_MILLIS = 100;

    private final Executor control;
    private final Map<Job, ScheduledExecutorService> byJob = new EnumMap<>(Job.class);
    private @Nullable Thread firstWriter;
    private volatile boolean woken;
    private volatile boolean closed;

    private SpoolExecutors(Executor control) {
        this.control = control;
        for (Job job : Job.values()) {
            String name = "spool-" + job.name().toLowerCase(Locale.ROOT).replace('_', '-');
            var thread = new ScheduledThreadPoolExecutor(
                    1, Node.vitalThread(name).factory(), new ThreadPoolExecutor.DiscardPolicy());
            thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
            byJob.put(job, thread);
        }
    }

    public static Spool open(int shard, Path dataDir, SpoolFiles files, Executor control) throws IOException {
        var threads = new SpoolExecutors(control);
        return new Spool(shard, dataDir, files, threads, new SecureRandom(), LoggerFactory.getLogger(Spool.class));
    }

    @Override
    public Executor control() {
        return control;
    }

    @Override
    public void run(Job job, long afterMillis, Runnable task) {
        Runnable vital = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                Node.crash(e);
            }
        };
        var _ = Objects.requireNonNull(byJob.get(job)).schedule(vital, afterMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public Runnable startFirstWriter(Runnable step) {
        Thread writer = Node.vitalThread("recent-write").start(() -> keepWriting(step));
        firstWriter = writer;
        return () -> {
            woken = true;
            LockSupport.unpark(writer);
        };
    }

    /** A wait inside a call on a file may use up an unpark, so a flag says that there is work. */
    private void keepWriting(Runnable step) {
        while (woken || !closed) {
            if (woken) {
                woken = false;
                step.run();
            } else {
                LockSupport.park(this);
            }
        }
    }

    /** Waits a moment for the last writes and removals of pages. */
    @Override
    public void close() {
        closed = true;
        byJob.values().forEach(ScheduledExecutorService::shutdown);
        if (firstWriter != null) {
            LockSupport.unpark(firstWriter);
            try {
                firstWriter.join(LAST_WRITES_MILLIS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
