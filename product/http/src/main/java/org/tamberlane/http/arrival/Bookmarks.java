package org.tamberlane.http.arrival;

import java.util.concurrent.TimeUnit;
import org.tamberlane.http.linux.Poller;

/**
 * Dates the requests that come during a long turn, which would otherwise all count from its start. Linux reports files in the
 * order in which they became ready, so a socket that follows a bell was empty when that rang. See journal/bookmarks.md.
 */
public final class Bookmarks implements AutoCloseable {
    private static final int BELLS = 8;
    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The first bell's name in the polls. The others' are lower. */
    private static final int FIRST_NAME = Poller.NO_FILE - 1;

    private final PollClock clock;
    private final Poller.Bell[] bells = new Poller.Bell[BELLS];
    private final long[] rangNanos = new long[BELLS];

    /** A bell that rang again before a poll had reported it would keep its older place. */
    private final boolean[] isOut = new boolean[BELLS];

    private int next;
    private long lastNanos;

    public Bookmarks(Poller poller, PollClock clock) {
        this.clock = clock;
        for (int i = 0; i < BELLS; i++) {
            bells[i] = poller.addBell(FIRST_NAME - i);
        }
    }

    public void startTurn(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** Marks this moment among the files that the next poll will report, unless the last mark is recent. */
    public void leave(long nowNanos) {
        if (nowNanos - lastNanos >= GAP_NANOS && !isOut[next]) {
            isOut[next] = true;
            lastNanos = rangNanos[next] = nowNanos;
            bells[next].ring();
            next = (next + 1) % BELLS;
        }
    }

    /** Must hear of each file of a poll in order, before it is read. */
    public void pass(int file) {
        if (file <= FIRST_NAME) {
            isOut[FIRST_NAME - file] = false;
            clock.passed(rangNanos[FIRST_NAME - file]);
        }
    }

    @Override
    public void close() {
        for (Poller.Bell bell : bells) {
            bell.close();
        }
    }
}
