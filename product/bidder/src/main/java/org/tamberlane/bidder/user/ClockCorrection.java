package org.tamberlane.bidder.user;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.tamberlane.campaign.Profile;

/** What to add to this machine's wall clock to get the books' time. A seal's time can only lag, so the highest of late is believed. */
final class ClockCorrection {
    private static final long SPAN_NANOS = Duration.ofSeconds(15).toNanos();

    // Between these, the difference may be no more than a seal's age and the ledger's own error.
    private static final long LEAST_MILLIS = -Profile.MOST_CLOCK_LEAD_MILLIS;
    private static final long MOST_MILLIS = 250;

    /** No two live seals differ by as much, unless the books' time has been taken back. */
    private static final long TAKEN_BACK_MILLIS = 8_000;

    private boolean hasHeard;
    private long spanFromNanos;

    // The books' leads over the monotonic clock, which a leap of the wall clock leaves true.
    private long highestMillis;
    private long highestBeforeMillis;

    private long lastBooksMillis;
    private volatile long millis;

    /** Zero while the clock seems right. */
    long millis() {
        return millis;
    }

    synchronized void hear(long booksMillis, long ownMillis, long nowNanos) {
        if (booksMillis == 0) {
            hasHeard = false;
            millis = 0;
            return;
        }
        if (booksMillis == lastBooksMillis) {
            return;
        }
        hasHeard &= booksMillis > lastBooksMillis - TAKEN_BACK_MILLIS;
        lastBooksMillis = booksMillis;
        long steadyMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        long leadMillis = booksMillis - steadyMillis;
        if (!hasHeard || nowNanos - spanFromNanos > SPAN_NANOS) {
            highestBeforeMillis = hasHeard ? highestMillis : leadMillis;
            highestMillis = leadMillis;
            spanFromNanos = nowNanos;
            hasHeard = true;
        }
        highestMillis = Math.max(highestMillis, leadMillis);
        long believed = Math.max(highestMillis, highestBeforeMillis) + steadyMillis - ownMillis;
        millis = believed >= LEAST_MILLIS && believed <= MOST_MILLIS ? 0 : believed;
    }
}
