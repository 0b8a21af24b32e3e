package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.SpoolDisk;
import org.tamberlane.escrow.notice.WinSums;

/** A {@link Spool} with a thread each to write, read, reread, delete and count, as a stalled disk can often still be read. */
public final class ThreadedSpool implements SpoolDisk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadedSpool.class);

    /** About a megabyte. */
    private static final int SEGMENT_WINS = 8_000;

    /** Longer than the gap between the tries of a refused append, which say more than a probe. */
    private static final long PROBE_MILLIS = 1_000;

    /** A file with unreadable blocks is tried ever less often, as a bad sector can hold up the whole disk. */
    private static final long FIRST_REREAD_MILLIS = 2_000;

    private static final long LONGEST_REREAD_MILLIS = 300_000;

    private final Spool spool;
    private final RecentPages recent;
    private final Executor control;
    private final ScheduledExecutorService writer = thread("spool-write");
    private final ExecutorService reader = thread("spool-read");
    private final ScheduledExecutorService rereader = thread("spool-reread");
    private final Queue<Long> mended = new ConcurrentLinkedQueue<>();
    private final ExecutorService deleter = thread("spool-delete");
    private final ExecutorService counter = thread("spool-count");
    private volatile boolean failing;

    /** The writer's own. */
    private Future<?> nextProbe = CompletableFuture.completedFuture(null);

    public ThreadedSpool(int shard, Path dataDir, Executor control) throws IOException {
        this(new Spool(shard, dataDir), control);
    }

    ThreadedSpool(Spool spool, Executor control) {
        this.spool = spool;
        this.control = control;
        recent = new RecentPages(spool);
        mended.addAll(spool.adoptRefused());
    }

    public long bytes() {
        return spool.bytes();
    }

    /** Whether the last write failed. */
    public boolean isFailing() {
        return failing;
    }

    @Override
    public int inherited() {
        return spool.inherited();
    }

    @Override
    public int segmentWins() {
        return SEGMENT_WINS;
    }

    @Override
    public CompletableFuture<Void> append(long segment, List<List<Notice>> batches) {
        return on(writer, () -> {
            nextProbe.cancel(false);
            try {
                spool.append(segment, batches);
                failing = false;
                return null;
            } catch (IOException e) {
                if (!failing) {
                    LOG.error(
                            "Cannot write the notice spool, so uncommitted wins are only in memory: {}", e.toString());
                }
                failing = true;
                probeLater();
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The ledger may take the refused wins, and a load balancer then sends no more that could show the disk to be sound. */
    private void probeLater() {
        nextProbe = writer.schedule(this::probe, PROBE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void probe() {
        try {
            spool.probe();
            failing = false;
            LOG.info("The notice spool takes writes again");
        } catch (IOException | RuntimeException _) {
            probeLater();
        }
    }

    @Override
    public CompletableFuture<List<Notice>> read(long segment) {
        return on(reader, () -> {
            try {
                return spool.read(segment);
            } catch (IOException e) {
                LOG.error("Cannot forward the notice spool: {}", e.toString());
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public @Nullable WinSums unread(long segment) {
        return spool.unread(segment);
    }

    @Override
    public void remove(long segment) {
        deleter.execute(() -> {
            if (!spool.remove(segment)) {
                rereadAfter(FIRST_REREAD_MILLIS, segment);
            }
        });
    }

    @Override
    public CompletableFuture<Void> keepRefused(List<Notice> wins) {
        return on(deleter, () -> {
            try {
                spool.keepRefused(wins);
                return null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void rereadAfter(long millis, long segment) {
        Runnable reread = () -> {
            if (spool.isMended(segment)) {
                mended.add(segment);
            } else {
                rereadAfter(Math.min(2 * millis, LONGEST_REREAD_MILLIS), segment);
            }
        };
        var _ = rereader.schedule(reread, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public long nextMended() {
        Long segment = mended.poll();
        return segment == null ? 0 : segment;
    }

    @Override
    public void copy(long page, NoticeFields win) {
        recent.add(page, win);
    }

    @Override
    public void removePage(long page) {
        recent.removeUpTo(page);
    }

    @Override
    public Executor counter() {
        return counter;
    }

    @Override
    public void close() {
        counter.shutdownNow();
        writer.shutdownNow();
        reader.shutdownNow();
        rereader.shutdownNow();
        deleter.shutdown();
        recent.close();
    }

    private <T extends @Nullable Object> CompletableFuture<T> on(Executor thread, Supplier<T> access) {
        return CompletableFuture.supplyAsync(access, thread).whenCompleteAsync((_, _) -> {}, control);
    }

    /** It drops what it is given once it is closed, as a last tick or receipt may still come. */
    private static ScheduledExecutorService thread(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(name).factory(), new ThreadPoolExecutor.DiscardPolicy());
    }
}
