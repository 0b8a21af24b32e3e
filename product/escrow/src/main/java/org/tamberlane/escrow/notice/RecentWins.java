package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.message.NoticeFields;

/**
 * Keeps a copy of each win on disk from its arrival until it is committed or spooled, so that a crash does not lose it. Any
 * thread may {@link #add}, and the rest belongs to the control thread.
 */
final class RecentWins {
    /** A page goes only when all its wins are safe, so this bounds the repeats that a restart forwards. */
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long AWAITED = -1;

    private static final class Page {
        final long number;
        long firstNanos;
        /** When the last of its wins left the intake. */
        long lastNanos;

        boolean inIntake;
        /** Those of its wins that got no receipt are pending up to here. */
        long position = AWAITED;

        Page(long number) {
            this.number = number;
        }
    }

    private final SpoolDisk disk;
    private final AwaitedNotices awaited;
    private final PendingWins pending;
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    /** Made ahead, so that the threads that bid leave no garbage. Between two ticks they start one page at most. */
    private Page next = new Page(1);

    private long tickNanos;
    private boolean diskFailing;

    RecentWins(SpoolDisk disk, AwaitedNotices awaited, PendingWins pending, long nowNanos) {
        this.disk = disk;
        this.awaited = awaited;
        this.pending = pending;
        tickNanos = nowNanos;
    }

    /** While the spool is failing no page can go, and retries would fill the disk with them. */
    synchronized void add(NoticeFields win) {
        if (diskFailing) {
            return;
        }
        Page page = pages.peekLast();
        if (page == null || !takesMore(page)) {
            page = next;
            page.firstNanos = tickNanos;
            pages.add(page);
        }
        page.inIntake = true;
        disk.copy(page.number, win);
    }

    private boolean takesMore(Page page) {
        return page.inIntake || (page.position == AWAITED && tickNanos - page.firstNanos < PAGE_NANOS);
    }

    /** {@code taken} says that every win added so far has just left the intake. */
    synchronized void tick(boolean taken, long nowNanos) {
        tickNanos = nowNanos;
        Page page = pages.peekLast();
        if (taken && page != null && page.inIntake) {
            next = page.number == next.number ? new Page(page.number + 1) : next;
            page.inIntake = false;
            page.lastNanos = nowNanos;
        }
    }

    /** Call it when every win that has left the intake is awaited, pending or committed. */
    synchronized void removeSafe() {
        diskFailing = pending.isDiskFailing(tickNanos);
        while (!pages.isEmpty() && isSafe(pages.element())) {
            disk.removePage(pages.remove().number);
        }
    }

    private boolean isSafe(Page page) {
        if (page.position == AWAITED && !page.inIntake && !awaited.hasWaited(0, page.lastNanos)) {
            page.position = pending.lastPosition();
        }
        return page.position != AWAITED && pending.isSafeUpTo(page.position);
    }
}
