package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.node.Node;

/**
 * The files that hold copies of one shard's recent wins. One thread writes each win as soon as it comes, which saves it from a
 * kill, and another syncs as often as the disk allows, which saves it from a loss of power. The threads that bid never touch the disk, not even through a
 * mapping, since a disk can stall: see journal/first-write.md.
 */
final class RecentPages implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RecentPages.class);

    /** Past this many, the disk is stalled, and further ones are left out. */
    private static final int MOST_UNWRITTEN_WINS = 200_000;

    private record Run(long page, PackedNotices wins) {}

    private final Spool spool;
    private final Thread writer;
    private final Thread syncer;
    private volatile boolean closed;

    // What the writer has yet to do, under this object's lock.
    private final PackedNotices.Packer packer = new PackedNotices.Packer();
    private List<Run> runs = new ArrayList<>();
    private long packedPage;
    private int unwrittenWins;

    /** Pages go in order, so this stands for all that have gone. */
    private volatile long lastUnwanted;

    // The writer's own.
    private final NavigableMap<Long, FileChannel> files = new TreeMap<>();
    private boolean failing;

    // From the writer to the syncer.
    private final NavigableMap<Long, FileChannel> unsynced = new ConcurrentSkipListMap<>();
    private final Queue<FileChannel> removed = new ConcurrentLinkedQueue<>();

    RecentPages(Spool spool) {
        this.spool = spool;
        syncer = Node.vitalThread("recent-sync").start(this::keepSyncing);
        writer = Node.vitalThread("recent-write").start(this::keepWriting);
    }

    void add(long page, NoticeFields win) {
        synchronized (this) {
            if (unwrittenWins >= MOST_UNWRITTEN_WINS) {
                return;
            }
            if (page != packedPage) {
                finishRun();
                packedPage = page;
            }
            packer.add(win);
            if (unwrittenWins++ > 0) {
                return;
            }
        }
        LockSupport.unpark(writer);
    }

    void removeUpTo(long page) {
        lastUnwanted = page;
        LockSupport.unpark(writer);
    }

    private void finishRun() {
        if (packer.size() > 0) {
            runs.add(new Run(packedPage, packer.finish()));
        }
    }

    private synchronized List<Run> takeRuns() {
        finishRun();
        List<Run> taken = runs;
        runs = new ArrayList<>();
        unwrittenWins = 0;
        return taken;
    }

    private void keepWriting() {
        while (true) {
            boolean last = closed;
            long unwanted = lastUnwanted;
            List<Run> taken = takeRuns();
            taken.stream().filter(run -> run.page > unwanted).forEach(this::write);
            boolean removes = !files.isEmpty() && files.firstKey() <= unwanted;
            while (!files.isEmpty() && files.firstKey() <= unwanted) {
                remove(files.firstKey());
            }
            if (last) {
                return;
            }
            // A wait inside a call on a file may have used up a wake-up.
            if (taken.isEmpty() && !removes) {
                LockSupport.park(this);
            }
        }
    }

    private void write(Run run) {
        try {
            FileChannel file = files.get(run.page);
            if (file == null) {
                file = spool.openPage(run.page);
                files.put(run.page, file);
            }
            spool.write(file, run.wins);
            if (unsynced.put(run.page, file) == null) {
                LockSupport.unpark(syncer);
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.error("Cannot write recent wins, so a kill would lose the uncommitted ones: {}", e.toString());
            }
            failing = true;
        }
    }

    private void remove(long page) {
        FileChannel file = Objects.requireNonNull(files.remove(page));
        try {
            spool.removePage(page);
        } catch (IOException e) {
            LOG.debug("A page of recent wins stays, for the next start to forward again", e);
        }
        // Closing waits for a sync that is under way, and writes must not.
        removed.add(file);
        LockSupport.unpark(syncer);
    }

    private void keepSyncing() {
        long lastNamed = 0;
        while (!closed) {
            if (unsynced.isEmpty() && removed.isEmpty()) {
                LockSupport.park(this);
                continue;
            }
            try {
                for (FileChannel file; (file = removed.poll()) != null; ) {
                    file.close();
                }
                for (long page : List.copyOf(unsynced.keySet())) {
                    FileChannel file = unsynced.remove(page);
                    if (file != null && page > lastUnwanted) {
                        file.force(false);
                        if (page > lastNamed) {
                            spool.syncFolder();
                            lastNamed = page;
                        }
                    }
                }
            } catch (IOException e) {
                LOG.debug("Cannot sync recent wins; the spool reports a disk that fails", e);
            }
        }
    }

    /** Waits a moment for the last writes and removals. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(writer);
        LockSupport.unpark(syncer);
        try {
            writer.join(100);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
