package org.tamberlane.admin.finance;

import org.tamberlane.admin.http.Admission;

/** The heap that one report has reserved among the downloads for the lines that it sums. */
final class ReportHeap {
    /** Reserved at once, so that reports which start together don't each get a part and then wait for one another. */
    static final int STEP_LINES = 125_000;

    private static final int LINE_BYTES = 512;
    private static final int FREE_LINES = 10_000;

    /** They fill the lane, so a larger report runs alone. */
    private static final int MOST_LINES = 4 * STEP_LINES;

    private final Admission.Ticket ticket;
    private int reservedLines;

    ReportHeap(Admission.Ticket ticket) {
        this.ticket = ticket;
    }

    /** Waits until there is room for so many lines, or throws for a 503. */
    void cover(int lines) {
        while (lines > FREE_LINES + reservedLines && reservedLines < MOST_LINES) {
            ticket.take((long) STEP_LINES * LINE_BYTES);
            reservedLines += STEP_LINES;
        }
    }
}
