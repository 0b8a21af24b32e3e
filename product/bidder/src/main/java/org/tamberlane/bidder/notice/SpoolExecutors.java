package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.spool.SpoolFiles;
import org.tamberlane.escrow.spool.SpoolThreads;
import org.tamberlane.node.Node;

/** The threads of one shard's spool. They drop what they are given once they are closed, as a last tick or receipt may still come. */
public final class SpoolExecutors implements SpoolThreads {
    private final Executor control;
    private final Map<Job, ScheduledExecutorService> byJob = new EnumMap<>(Job.class);
    private @Nullable PageThreads pages;

    private SpoolExecutors(Executor control) {
        this.control = control;
        for (Job job : EnumSet.complementOf(EnumSet.of(Job.SYNC_PAGES))) {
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
        if (job != Job.SYNC_PAGES) {
            schedule(job, afterMillis, task);
        } else if (afterMillis > 0) {
            Objects.requireNonNull(pages).syncAfter(afterMillis, task);
        } else {
            Objects.requireNonNull(pages).sync(task);
        }
    }

    private void schedule(Job job, long afterMillis, Runnable task) {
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
        var started = new PageThreads(step);
        pages = started;
        return started::writeSoon;
    }

    @Override
    public void close() {
        byJob.values().forEach(ScheduledExecutorService::shutdown);
        if (pages != null) {
            pages.close();
        }
    }
}
