package org.tamberlane.escrow.flow;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;

/**
 * How many reports a broker may have under way to the ledger. They share the log with wins and with every broker's next
 * permit, so they have a window too, and take only a small share of it while wins are queuing.
 */
public final class ReportWindow {
    /** With a round trip of 0.4 s, that is a report for every twentieth win. */
    private static final int WINS_A_SECOND_PER_REPORT = 50;

    /** So that recalls and the busiest campaigns still get through. */
    private static final int LEAST = 4;

    /** A renewal that waits for room is sent after this long all the same, as the last one may have been lost. */
    private static final long LONGEST_GAP_NANOS = 500 * Terms.NANOS_PER_MILLI;

    /** Beyond a small renewal's time. It is more than the turns and the disks make that vary. */
    private static final long WAIT_NANOS = 500 * Terms.NANOS_PER_MILLI;

    /** So that a permit outlasts its renewal, however slow the disks. */
    private static final long LONGEST_USUAL_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private static final int MOST_REMEMBERED = 64;

    private record Sent(long sequence, int reports, int underWay, long nanos) {}

    private final SendWindow window = new SendWindow();
    private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
    private int underWay;
    private @Nullable Sent late;
    private long lateNanos;
    private long usualNanos = LONGEST_USUAL_NANOS;

    /** @param winsPerSecond how many of this broker's wins are committed while the ledger is behind, or else {@code MAX_VALUE} */
    public int size(int winsPerSecond) {
        int size = late == null ? window.size() : Math.min(window.size(), SendWindow.FIRST);
        return Math.max(LEAST, Math.min(size, winsPerSecond / WINS_A_SECOND_PER_REPORT));
    }

    /** Whether a renewal may go. It repeats the reports of those that are unanswered, and the log takes each copy. */
    public boolean hasRoom(int size, long nowNanos) {
        return underWay < size || nowNanos - unanswered.getLast().nanos >= LONGEST_GAP_NANOS;
    }

    public void sent(long sequence, int reports, long nowNanos) {
        if (unanswered.size() == MOST_REMEMBERED) {
            underWay -= unanswered.remove().reports;
        }
        underWay += reports;
        unanswered.add(new Sent(sequence, reports, underWay, nowNanos));
    }

    public void answered(long sequence, long nowNanos) {
        while (!unanswered.isEmpty() && unanswered.element().sequence <= sequence) {
            Sent sent = unanswered.remove();
            underWay -= sent.reports;
            if (sent.sequence == sequence) {
                resize(sent, nowNanos - sent.nanos);
            }
        }
    }

    /** A late answer counts only once a small renewal has shown how long the way now takes. */
    private void resize(Sent sent, long tookNanos) {
        boolean isSmall = sent.reports <= SendWindow.FIRST;
        usualNanos = Math.min(tookNanos, isSmall ? LONGEST_USUAL_NANOS : usualNanos);
        long allowedNanos = usualNanos + WAIT_NANOS;
        if (isSmall && late != null) {
            window.answered(late.reports, late.underWay, lateNanos, allowedNanos);
            late = null;
        }
        if (isSmall || tookNanos <= allowedNanos) {
            window.answered(sent.reports, sent.underWay, tookNanos, allowedNanos);
        } else {
            late = sent;
            lateNanos = tookNanos;
        }
    }

    /** No answer will come to what was sent. */
    public void assumeLost() {
        unanswered.clear();
        underWay = 0;
    }
}
