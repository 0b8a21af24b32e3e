package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.BooksTime;

/**
 * The books' wall time, counted on by a broker's monotonic clock. If the ledger's machines all boot, this has measured
 * the outage, which their wall clocks can only claim.
 */
final class BooksClock {
    /** The books' time moves every second. The first reply after a longer silence may still show the time before it. */
    private static final long SILENCE_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    /** The first reports after an outage can move a stale time by about a second. */
    private static final long LEAST_RUN_MILLIS = 1_500;

    private long runFromMillis;
    private BooksTime told = BooksTime.UNKNOWN;
    private long toldNanos;
    private BooksTime sure = BooksTime.UNKNOWN;
    private long sureNanos;
    private boolean isAsked;

    void hear(BooksTime time, long nowNanos) {
        isAsked = !time.isKnown();
        if (isAsked || time.equals(told)) {
            return;
        }
        if (!told.isKnown()
                || time.millis() < told.millis()
                || time.confirmations() != told.confirmations()
                || nowNanos - toldNanos > SILENCE_NANOS) {
            runFromMillis = time.millis();
        } else if (time.millis() - runFromMillis >= LEAST_RUN_MILLIS) {
            sure = time;
            sureNanos = nowNanos;
        }
        told = time;
        toldNanos = nowNanos;
    }

    /** Unknown unless it has seen the time move, and the books have since lost it. A count that set out before then may be stale. */
    BooksTime counted(long nowNanos) {
        return isAsked && sure.isKnown()
                ? new BooksTime(sure.millis() + (nowNanos - sureNanos) / Terms.NANOS_PER_MILLI, sure.confirmations())
                : BooksTime.UNKNOWN;
    }
}
