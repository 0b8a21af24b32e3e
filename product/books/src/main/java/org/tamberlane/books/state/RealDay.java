package org.tamberlane.books.state;

import java.time.LocalDate;
import org.tamberlane.escrow.wire.Format;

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
        if (hasBegun(book.days.last(), nowMillis)) {
            return Long.MAX_VALUE;
        }
        Day today = book.today();
        LocalDate date = hasBegun(today, nowMillis) ? today.date() : book.zone().dateAt(nowMillis);
        long startMillis = book.zone().startMillis(date);
        long epochDay = Math.min(date.toEpochDay(), today.epochDay());
        // Ledger time is never fast, so no bid of the real day has an older stamp.
        long fromStampMillis = timeline.ledgerMillis() - (nowMillis - startMillis);
        long left = book.day((int) epochDay) == null ? leftByFinal(book, (int) epochDay) : today.budgetNanoUsd();
        for (Day day : book.days.all()) {
            // What it shares is counted on the next day.
            long taken = day.committedNanoUsd() - day.sharedNanoUsd + book.lateWriteOffsNanoUsd(day);
            if (day.epochDay() == epochDay) {
                left = Math.max(0, left - taken);
            } else if (day.epochDay() > epochDay
                    && day.lastStampMillis >= fromStampMillis
                    && day.lastRealMillis >= startMillis) {
                left = Math.max(0, left - Math.max(0, taken - day.chargedOnEarlierDaysNanoUsd));
            }
        }
        return Math.max(0, left);
    }

    /** An account is given money, or has bid some. If its date is false, that counts on the present real day. */
    static void noteUse(Accounts accounts, int account, Timeline timeline) {
        long nowMillis = timeline.confirmedWallMillis();
        if (timeline.wallMillis() - nowMillis <= EARLY_MILLIS || hasBegun(accounts.day(account), nowMillis)) {
            return;
        }
        CampaignBook book = accounts.book(account);
        Day day = accounts.day(account);
        book.beforeChange();
        if (day.lastRealMillis < book.zone().startMillis(book.zone().dateAt(nowMillis))) {
            day.chargedOnEarlierDaysNanoUsd = day.chargedNanoUsd();
        }
        day.lastRealMillis = nowMillis;
    }

    /** The campaign has moved on from a day. */
    static void noteTurn(CampaignBook book, Day ended, Timeline timeline) {
        if (timeline.format() < Format.WITNESSED_DATES) {
            return;
        }
        long nowMillis = timeline.confirmedWallMillis();
        Day today = book.today();
        if (hasBegun(today, nowMillis)) {
            today.lastRealMillis = Day.RUNNING;
        }
        if (hasBegun(ended, nowMillis) && (!hasBegun(today, nowMillis) || today.epochDay() > ended.epochDay() + 1)) {
            book.days.leaptFromDay = ended.epochDay();
            book.days.leaptFromBudgetNanoUsd = ended.budgetNanoUsd();
        }
    }

    /** The clocks are put right, so the dates that the campaign has left take nothing from later real days. */
    static void noteReturn(CampaignBook book, Timeline timeline) {
        if (timeline.format() < Format.WITNESSED_DATES) {
            return;
        }
        for (Day day : book.days.all()) {
            if (day.awaited) {
                day.lastRealMillis = Math.min(day.lastRealMillis, timeline.wallMillis());
            }
        }
    }

    /** What a day that has moved to the history leaves of the present budget. */
    private static long leftByFinal(CampaignBook book, int epochDay) {
        long budget = book.today().budgetNanoUsd();
        long unspent = book.unspent.leftNanoUsd(epochDay);
        boolean isKnown = unspent != Long.MAX_VALUE && epochDay == book.days.leaptFromDay;
        return Math.min(budget, isKnown ? unspent + budget - book.days.leaptFromBudgetNanoUsd : unspent);
    }

    private static boolean hasBegun(Day day, long nowMillis) {
        return day.startMillis() - EARLY_MILLIS <= nowMillis;
    }
}
