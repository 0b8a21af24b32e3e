package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.Notice;

/**
 * Keeps a copy of each win on disk from when it is taken until it is committed or spooled, so that a kill does not lose
 * it. The control thread owns it.
 */
final class RecentWins {
    /** A page goes only when all its wins are safe, so this bounds the repeats that a restart forwards. */
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long AWAITED = -1;

    private static final class Page {
        final long number;
        final long firstNanos;
        long lastNanos;
        /** Those of its wins that got no receipt are pending up to here. */
        long position = AWAITED;

        Page(long number, long firstNanos) {
            this.number = number;
            this.firstNanos = firstNanos;
        }
    }

    private final SpoolDisk disk;
    private final AwaitedNotices awaited;
    private final PendingWins pending;
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private long lastPage;

    RecentWins(SpoolDisk disk, AwaitedNotices awaited, PendingWins pending) {
        this.disk = disk;
        this.awaited = awaited;
        this.pending = pending;
    }

    /** While the spool is failing no page can go, and retries would fill the disk with them. */
    void add(List<Notice> wins, long nowNanos) {
        if (pending.isDiskFailing(nowNanos)) {
            return;
        }
        Page page = pages.peekLast();
        if (page == null || page.position != AWAITED || nowNanos - page.firstNanos >= PAGE_NANOS) {
            page = new Page(++lastPage, nowNanos);
            pages.add(page);
        }
        page.lastNanos = nowNanos;
        disk.jot(page.number, wins);
    }

    /** Call it when every win that was added is awaited, pending or committed. */
    void removeSafe() {
        while (!pages.isEmpty() && isSafe(pages.element())) {
            disk.removePage(pages.remove().number);
        }
    }

    private boolean isSafe(Page page) {
        if (page.position == AWAITED && !awaited.hasWaited(0, page.lastNanos)) {
            page.position = pending.lastPosition();
        }
        return page.position != AWAITED && pending.isSafeUpTo(page.position);
    }
}
