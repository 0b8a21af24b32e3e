package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.linux.Processors;

/**
 * Measures how busy one thread is, for the {@link Balance}. It also takes a busy thread off a processor that it has to share, as
 * with the machine's network work: Linux looks for a better one when a thread wakes, and a thread that is behind never sleeps.
 */
public final class BusyMeter {
    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A turn of so many requests is a queue, and not only a pause. */
    private static final int BEHIND_REQUESTS = 256;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double MOST_WAITING = 0.05;
    private static final double LEAST_IDLE = 0.8;

    private final Balance balance;
    private final int thread;
    private final Processors processors = new Processors();

    private long reportedNanos = System.nanoTime();
    private long workNanos;

    private long lookedNanos = reportedNanos;
    private long workSinceLookNanos;
    private long ranNanos;
    /** As of the last look, if the thread had to wait then too. */
    private long[] idleNanos = new long[Processors.MOST];

    private long[] formerIdleNanos = new long[Processors.MOST];
    private boolean waitedBefore;

    public BusyMeter(Balance balance, int thread) {
        this.balance = balance;
        this.thread = thread;
    }

    /** Counts a turn's work, and now and then says which connections to hand over. */
    public Balance.@Nullable Move endTurn(long startNanos, long nowNanos, int requests) {
        workNanos += nowNanos - startNanos;
        workSinceLookNanos += nowNanos - startNanos;
        if (nowNanos - lookedNanos >= LOOK_NANOS) {
            leaveSharedProcessor(nowNanos);
        }
        long sinceNanos = nowNanos - reportedNanos;
        boolean behind = requests >= BEHIND_REQUESTS && 2 * workNanos > sinceNanos;
        if (sinceNanos < REPORT_NANOS && !behind) {
            return null;
        }
        double busy = (double) workNanos / sinceNanos;
        reportedNanos = nowNanos;
        workNanos = 0;
        return balance.report(thread, busy, behind, sinceNanos, nowNanos);
    }

    private void leaveSharedProcessor(long nowNanos) {
        long sinceNanos = nowNanos - lookedNanos;
        long ranBeforeNanos = ranNanos;
        ranNanos = processors.ranNanos();
        long waitedNanos = workSinceLookNanos - (ranNanos - ranBeforeNanos);
        if (workSinceLookNanos > Balance.SPLIT_ABOVE * sinceNanos && waitedNanos > MOST_WAITING * sinceNanos) {
            moveToIdleProcessor(sinceNanos);
        } else {
            waitedBefore = false;
        }
        lookedNanos = nowNanos;
        workSinceLookNanos = 0;
    }

    /** A move to any other processor is a loss on a crowded machine. */
    private void moveToIdleProcessor(long sinceNanos) {
        long[] before = idleNanos;
        idleNanos = formerIdleNanos;
        formerIdleNanos = before;
        processors.readIdleNanos(idleNanos);
        for (int each = 0; waitedBefore && each < before.length; each++) {
            if (before[each] != Processors.UNKNOWN && idleNanos[each] - before[each] >= LEAST_IDLE * sinceNanos) {
                processors.moveTo(each);
                break;
            }
        }
        waitedBefore = true;
    }

    /** The thread has no connections, and sleeps until it gets one. */
    public void idle() {
        balance.idle(thread);
    }
}
