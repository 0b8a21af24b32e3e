package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.PackedNotices;

/**
 * The first write of each win, which saves it from a kill. The threads that bid only pack the win and wake the writer. They never
 * touch the disk, not even through a mapping, since a disk can stall: see journal/first-write.md.
 */
final class RecentPages {
    /** Past this many, the disk is stalled, and further ones are left out. */
    private static final int MOST_UNWRITTEN_WINS = 200_000;

    private record Run(long page, PackedNotices wins) {}

    private final SpoolFolder folder;
    private final SpoolThreads threads;
    private final Runnable wakeWriter;

    // What the writer has yet to do, under this object's lock.
    private final PackedNotices.Packer packer = new PackedNotices.Packer();
    private List<Run> runs = new ArrayList<>();
    private long packedPage;
    private int unwrittenWins;

    /** Pages go in order, so this stands for all that have gone. */
    private volatile long lastUnwanted;

    /** Until the writer has logged it. */
    private volatile boolean hasLeftOut;

    // The writer's own.
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private boolean failing;

    RecentPages(SpoolFolder folder, SpoolThreads threads) {
        this.folder = folder;
        this.threads = threads;
        wakeWriter = threads.startFirstWriter(this::catchUp);
    }

    void add(long page, NoticeFields win) {
        synchronized (this) {
            if (unwrittenWins >= MOST_UNWRITTEN_WINS) {
                folder.firstWrites.noteUnwritten(1);
                hasLeftOut = true;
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
        wakeWriter.run();
    }

    void removeUpTo(long page) {
        lastUnwanted = page;
        wakeWriter.run();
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

    private void catchUp() {
        long unwanted = lastUnwanted;
        for (Run run : takeRuns()) {
            if (run.page > unwanted) {
                write(run);
            }
        }
        if (hasLeftOut) {
            hasLeftOut = false;
            folder.log.error("The disk stalled, so some recent wins were not written, and a kill could have lost them");
        }
        while (!pages.isEmpty() && pages.element().number <= unwanted) {
            pages.remove().remove();
        }
    }

    private void write(Run run) {
        try {
            if (pages.isEmpty() || pages.getLast().number != run.page) {
                pages.add(new Page(run.page, folder, threads));
            }
            for (PackedNotices part : run.wins.byOldestReader()) {
                pages.getLast().append(SpoolRecords.of(folder.shard, part));
            }
            failing = false;
        } catch (IOException e) {
            folder.firstWrites.noteUnwritten(run.wins.size());
            folder.room.make();
            if (!failing) {
                folder.log.error(
                        "Cannot write recent wins, so a kill would lose the uncommitted ones: {}", e.toString());
            }
            failing = true;
        }
    }
}
