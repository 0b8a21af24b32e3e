package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.SpoolDisk;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.spool.SpoolThreads.Job;

/** Gives each call on a shard's spool to its thread, and tries again when the disk has failed. */
public final class Spool implements SpoolDisk, AutoCloseable {
    /** Under a megabyte. */
    public static final int SEGMENT_WINS = 8_000;

    /** Longer than the gap between the tries of a refused append, which say more than a probe. */
    private static final long PROBE_MILLIS = 1_000;

    /** A file with unreadable blocks is tried ever less often, as a bad sector can hold up the whole disk. */
    private static final long FIRST_REREAD_MILLIS = 2_000;

    /** One without sums keeps that pace for longer than the default window's claims stand, as nothing can renew its own. */
    private static final int QUICK_REREADS = 200;

    private static final long LONGEST_REREAD_MILLIS = 300_000;

    /** Each offer lets the users' hashes of refused wins expire, even at a bidder that never restarts. */
    private static final long OFFER_REFUSED_MILLIS = 86_400_000;

    private final SpoolFolder folder;
    private final Segments segments;
    private final RefusedWins refused;
    private final RecentPages recent;
    private final SpoolThreads threads;
    private final Queue<Long> mended = new ConcurrentLinkedQueue<>();
    /** Until they are offered again, and so are segments like the others. */
    private final Set<Segment> refusedFiles = ConcurrentHashMap.newKeySet();

    private volatile int segmentWins = SEGMENT_WINS;
    private volatile boolean failing;

    /** How many have been tried. Only the thread that appends uses it. */
    private long appends;

    /** Blocks while it looks at what earlier processes left. Only the thread that removes uses {@code random}. */
    public Spool(int shard, Path dataDir, SpoolFiles files, SpoolThreads threads, RandomGenerator random, Logger log)
            throws IOException {
        this.threads = threads;
        folder = new SpoolFolder(shard, dataDir, files, log);
        segments = new Segments(folder);
        refused = new RefusedWins(folder, random, this::offerAgainLater);
        recent = new RecentPages(folder, threads);
        mended.addAll(segments.refused());
    }

    public long bytes() {
        return segments.bytes();
    }

    /** Of the wins that the ledger has refused, which {@link #bytes} leaves out. */
    public long refusedBytes() {
        return refusedFiles.stream().mapToLong(Segment::length).sum();
    }

    /** The wins that their first write left out, and the syncs that it failed to make. */
    public long firstWriteFailures() {
        return folder.firstWrites.failures();
    }

    /** Whether the last write failed. */
    public boolean isFailing() {
        return failing;
    }

    /** For a simulation, in which a few wins should make several segments. */
    public void setSegmentWins(int wins) {
        segmentWins = wins;
    }

    @Override
    public int inherited() {
        return segments.inherited();
    }

    @Override
    public int segmentWins() {
        return segmentWins;
    }

    @Override
    public CompletableFuture<Void> append(long segment, List<List<Notice>> batches) {
        return on(Job.APPEND, () -> {
            appends++;
            try {
                segments.get(segment).append(batches);
                failing = false;
                return null;
            } catch (IOException e) {
                if (!failing) {
                    folder.log.error(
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
        long appendsThen = appends;
        threads.run(Job.APPEND, PROBE_MILLIS, () -> {
            if (appends == appendsThen) {
                probe();
            }
        });
    }

    private void probe() {
        try {
            folder.probe();
            failing = false;
            folder.log.info("The notice spool takes writes again");
        } catch (IOException _) {
            probeLater();
        }
    }

    @Override
    public CompletableFuture<List<Notice>> read(long segment) {
        return on(Job.READ, () -> {
            try {
                return segments.get(segment).read();
            } catch (IOException e) {
                folder.log.error("Cannot forward the notice spool: {}", e.toString());
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public @Nullable WinSums unread(long segment) {
        return segments.get(segment).unread();
    }

    @Override
    public void remove(long segment) {
        threads.run(Job.REMOVE, 0, () -> {
            if (!segments.remove(segment)) {
                rereadAfter(FIRST_REREAD_MILLIS, unread(segment) == null ? QUICK_REREADS : 0, segment);
            }
        });
    }

    @Override
    public CompletableFuture<Void> keepRefused(List<Notice> wins) {
        return on(Job.REMOVE, () -> {
            try {
                refused.keep(wins);
                return null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void offerAgainLater(Segment ofRefused) {
        refusedFiles.add(ofRefused);
        threads.run(Job.REMOVE, OFFER_REFUSED_MILLIS, () -> {
            refused.close(ofRefused);
            if (ofRefused.length() > 0) {
                mended.add(segments.addRefused(ofRefused));
            }
            refusedFiles.remove(ofRefused);
        });
    }

    private void rereadAfter(long millis, int quickLeft, long segment) {
        threads.run(Job.REREAD, millis, () -> {
            if (segments.get(segment).isMended()) {
                mended.add(segment);
            } else if (quickLeft > 0) {
                rereadAfter(millis, quickLeft - 1, segment);
            } else {
                rereadAfter(Math.min(2 * millis, LONGEST_REREAD_MILLIS), 0, segment);
            }
        });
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
        return threads.of(Job.COUNT);
    }

    @Override
    public void close() {
        threads.close();
    }

    private <T extends @Nullable Object> CompletableFuture<T> on(Job job, Supplier<T> access) {
        return CompletableFuture.supplyAsync(access, threads.of(job))
                .whenCompleteAsync((_, _) -> {}, threads.control());
    }
}
