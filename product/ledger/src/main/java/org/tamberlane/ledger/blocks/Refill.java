package org.tamberlane.ledger.blocks;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Walks a stretch of a log in order, on a thread of its own, and fetches each block that the disk lacks. The {@link
 * GapNote} follows what has been synced, so after a crash the next walk starts there.
 */
final class Refill {
    private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
    private static final Duration RETRY = Duration.ofMillis(200);

    /** More would hold up the syncs of a Raft log on the same disk. */
    private static final long SYNC_EVERY_BYTES = 16 << 20;

    private final Segments segments;
    private final Copies copies;
    private final GapNote gap;
    private final long until;
    private final boolean readsAhead;
    private final Thread thread;
    private final CountDownLatch ended = new CountDownLatch(1);

    private volatile long syncedOffset;
    private volatile boolean stopped;

    Refill(
            Segments segments,
            Copies copies,
            GapNote gap,
            long from,
            long until,
            boolean readsAhead,
            Consumer<Throwable> onFailure) {
        this.segments = segments;
        this.copies = copies;
        this.gap = gap;
        this.syncedOffset = from;
        this.until = until;
        this.readsAhead = readsAhead;
        this.thread = Thread.ofPlatform().name("block-log-fill").daemon().unstarted(() -> {
            try {
                run();
            } catch (IOException | InterruptedException | RuntimeException e) {
                onFailure.accept(e);
            } finally {
                ended.countDown();
            }
        });
    }

    void start() {
        thread.start();
    }

    /** Every block before this is on disk, or has expired. */
    long offset() {
        return syncedOffset;
    }

    long until() {
        return until;
    }

    void stop() {
        stopped = true;
    }

    /** Stops it, and ends every wait for it at once, since a fetch may take long to end. */
    void abandon() {
        stop();
        ended.countDown();
    }

    /** Waits until it has finished or stopped. */
    void await() {
        try {
            ended.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while fetching " + segments.folder(), e);
        }
    }

    private void run() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long fetchedBytes = 0;
        boolean announced = false;
        try (var ahead = new ReadAhead(copies, segments::mayOwn, until)) {
            for (long offset = syncedOffset; offset < until && !stopped; ) {
                offset = Math.min(until, Math.max(offset, segments.firstOffset()));
                List<Block> blocks = segments.read(offset);
                if (!blocks.isEmpty()) {
                    segments.syncLater(offset); // A process that was killed may have left them in the page cache.
                } else if (offset < until) {
                    if (!announced) {
                        LOG.info("Fetching {} bytes of {} from other replicas", until - offset, segments.folder());
                        announced = true;
                    }
                    // The first fetch finds how far the peers' retention has come.
                    blocks = readsAhead && fetchedBytes > 0 ? readAhead(ahead, offset) : List.of();
                    blocks = blocks.isEmpty() ? segments.fetch(copies, offset) : blocks;
                    fetchedBytes += blocks.stream().mapToLong(Block::length).sum();
                    if (blocks.isEmpty()) {
                        Thread.sleep(RETRY);
                    }
                }
                offset = blocks.isEmpty()
                        ? offset
                        : Math.min(until, blocks.getLast().endOffset());
                if (offset == until || offset - syncedOffset >= SYNC_EVERY_BYTES) {
                    if (gap.isOpen()) {
                        segments.sync();
                        gap.fillTo(offset);
                    }
                    syncedOffset = offset;
                }
            }
        }
        if (announced && !stopped) {
            long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            LOG.info("Fetched {} bytes of {} in {} ms", fetchedBytes, segments.folder(), millis);
        }
    }

    private List<Block> readAhead(ReadAhead ahead, long offset) throws IOException, InterruptedException {
        List<Block> blocks = ahead.from(offset);
        if (!blocks.isEmpty()) {
            gap.open(syncedOffset, until);
            segments.write(blocks);
        }
        return blocks;
    }
}
