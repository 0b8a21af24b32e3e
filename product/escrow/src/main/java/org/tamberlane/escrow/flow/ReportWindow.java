package org.tamberlane.escrow.flow;

import java.util.ArrayDeque;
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

    private static final int MOST_REMEMBERED = 64;

    private record Sent(long sequence, int reports, int underWay, long nanos) {}

    private final SendWindow window = new SendWindow(SendWindow.Step.REPORTS_TO_LEDGER);
    private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
    private int underWay;

    /** @param winsPerSecond how many of this broker's wins are committed while the ledger is behind, or else {@code MAX_VALUE} */
    public int size(int winsPerSecond) {
        return Math.max(LEAST, Math.min(window.size(), winsPerSecond / WINS_A_SECOND_PER_REPORT));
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
                window.answered(sent.reports, sent.underWay, nowNanos - sent.nanos);
            }
        }
    }

    /** No answer will come to what was sent. */
    public void assumeLost() {
        unanswered.clear();
        underWay = 0;
    }
}
