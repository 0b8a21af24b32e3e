package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.SpoolDisk;

/** A {@link Spool} with a thread each to write, read and delete, as a stalled disk can often still be read. */
public final class ThreadedSpool implements SpoolDisk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadedSpool.class);

    /** About a megabyte. */
    private static final int SEGMENT_WINS = 8_000;

    private final Spool spool;
    private final Executor control;
    private final ExecutorService writer = thread("spool-write");
    private final ExecutorService reader = thread("spool-read");
    private final ExecutorService deleter = thread("spool-delete");
    private volatile boolean failing;

    public ThreadedSpool(int shard, Path dataDir, Executor control) throws IOException {
        spool = new Spool(shard, dataDir);
        this.control = control;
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
                throw new UncheckedIOException(e);
            }
        });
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
    public void remove(long segment) {
        deleter.execute(() -> spool.remove(segment));
    }

    @Override
    public void close() {
        writer.shutdownNow();
        reader.shutdownNow();
        deleter.shutdown();
    }

    private <T extends @Nullable Object> CompletableFuture<T> on(Executor thread, Supplier<T> access) {
        return CompletableFuture.supplyAsync(access, thread).whenCompleteAsync((_, _) -> {}, control);
    }

    private static ExecutorService thread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
    }
}
