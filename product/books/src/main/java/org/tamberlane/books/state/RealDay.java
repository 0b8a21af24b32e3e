package org.tamberlane.books.state;

import java.time.LocalDate;

/**
 * Holds the dates that wrong clocks open during one real day to that day's budget. The real day is the ledger's, unless
 * every broker and bidder says that it has yet to begin.
 */
final class RealDay {
    /** A day may open this early. It is longer than any shard takes to prepare a midnight. */
    private static final long EARLY_MILLIS = 300_000;

    private RealDay() {}

    /** What it leaves for grants, which is any amount unless the campaign has a date that is still to come. */
    static long leftNanoUsd(CampaignBook book, Timeline timeline) {
        long nowMillis = timeline.confirmedWallMillis();
        if (book.days.last().startMillis() - EARLY_MILLIS <= nowMillis) {
            return Long.MAX_VALUE;
        }
        Day today = book.today();
        boolean isReal = today.startMillis() - EARLY_MILLIS <= nowMillis;
        LocalDate date = isReal ? today.date() : book.zone().dateAt(nowMillis + EARLY_MILLIS);
        long epochDay = Math.min(date.toEpochDay(), today.epochDay());
        // Ledger time is never fast, so no bid of the real day has an older stamp.
        long fromStampMillis =
                timeline.ledgerMillis() - (nowMillis - book.zone().startMillis(date));
        long left = today.budgetNanoUsd();
        if (book.day((int) epochDay) == null) {
            left = Math.min(left, book.unspent.leftNanoUsd((int) epochDay));
        }
        for (Day day : book.days.all()) {
            if (day.epochDay() == epochDay || (day.epochDay() > epochDay && day.lastStampMillis >= fromStampMillis)) {
                // What it shares is counted on the next day.
                long taken = day.committedNanoUsd() - day.sharedNanoUsd + book.lateWriteOffsNanoUsd(day);
                left = Math.max(0, left - taken);
            }
        }
        return Math.max(0, left);
    }
}
