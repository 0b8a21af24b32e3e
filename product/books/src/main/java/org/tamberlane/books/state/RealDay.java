package org.tamberlane.books.state;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.tamberlane.escrow.wire.Format;

/**
 * Holds the dates that wrong clocks open during one real day to that day's budget. The real day is the ledger's, unless
 * every broker and bidder says that it has yet to begin.
 */
final class RealDay {
    /** A day may open this early. It is longer than any shard takes to prepare a midnight. */
    private static final long EARLY_MILLIS = 300_000;

    private static final ZoneOffset EARLIEST_OFFSET = ZoneOffset.ofHours(14);

    private RealDay() {}

    /** What it leaves for grants, which is any amount unless the campaign has a date that is still to come. */
    static long leftNanoUsd(CampaignBook book, Timeline timeline) {
        long nowMillis = timeline.confirmedWallMillis();
        if (isDue(book, book.days.last(), nowMillis)) {
            return Long.MAX_VALUE;
        }
        if (isOvertaken(book, nowMillis)) {
            return 0;
        }
        Day today = book.today();
        LocalDate date = isDue(book, today, nowMillis) ? today.date() : realDate(book, nowMillis);
        long startMillis = startMillis(book, date);
        // Ledger time is never fast, so no bid of the real day has an older stamp.
        long fromStampMillis = timeline.ledgerMillis() - (nowMillis - startMillis);
        int epochDay = (int) Math.min(date.toEpochDay(), today.epochDay());
        // noteUse goes by the midnights of the present zone, which may fall inside the real day.
        boolean mayOmitEarlierDays = epochDay != book.days.leaptFromDay
                && book.zone().startMillis(book.zone().dateAt(nowMillis)) <= startMillis;
        long left = book.day(epochDay) == null ? leftByFinal(book, epochDay) : today.budgetNanoUsd();
        for (Day day : book.days.all()) {
            // What it shares is counted on the next day.
            long taken = day.committedNanoUsd() - day.sharedNanoUsd + book.budget.lateWriteOffsNanoUsd(day);
            if (day.epochDay() == epochDay) {
                left = Math.max(0, left - taken);
            } else if (day.epochDay() > epochDay
                    && day.lastStampMillis >= fromStampMillis
                    && day.lastRealMillis >= startMillis) {
                long omitted = mayOmitEarlierDays ? day.chargedOnEarlierDaysNanoUsd : 0;
                left = Math.max(0, left - Math.max(0, taken - omitted));
            }
        }
        return Math.max(0, left);
    }

    /** Whether a day has begun and those before it are over. After a move, that is later than its own zone says. */
    private static boolean isDue(CampaignBook book, Day day, long nowMillis) {
        long dueMillis = day.startMillis();
        for (Day earlier : book.days.all()) {
            dueMillis = earlier.epochDay() < day.epochDay() ? Math.max(dueMillis, earlier.endMillis) : dueMillis;
        }
        if (day.awaited) {
            dueMillis = Math.max(dueMillis, book.zone().startMillis(day.date()));
        }
        if (book.leftZoneName != null) {
            dueMillis = Math.max(dueMillis, book.hoursZone().startMillis(day.date()));
        }
        return dueMillis - EARLY_MILLIS <= nowMillis;
    }

    /**
     * Whether the campaign has been on a later date than today's, after that date's real start. Clocks that are put right
     * after a move west take it back like that, and so does a restore that loses a move east.
     */
    private static boolean isOvertaken(CampaignBook book, long nowMillis) {
        for (Day day : book.days.all()) {
            boolean wasLeftLate = day.lastRealMillis != Day.RUNNING && day.lastRealMillis >= day.startMillis();
            // Only the wins of lost books give a day bills and no bids.
            boolean wasLost = day.hasBills() && day.usedNanoUsd() == 0;
            if (day.awaited && (wasLeftLate || (wasLost && book.zone().startMillis(day.date()) <= nowMillis))) {
                return true;
            }
        }
        return false;
    }

    /** For a campaign whose today is not due. A day that has begun keeps its end, whatever the zone is now. */
    private static LocalDate realDate(CampaignBook book, long nowMillis) {
        for (Day day : book.days.all()) {
            if (day.epochDay() < book.today().epochDay()
                    && day.startMillis() <= nowMillis
                    && nowMillis < day.endMillis) {
                return day.date();
            }
        }
        long epochDay = Math.min(
                book.zone().dateAt(nowMillis).toEpochDay(),
                book.hoursZone().dateAt(nowMillis).toEpochDay());
        // A move west stretches the day that the leap ended.
        long ahead = book.days.leaptFromDay - epochDay;
        return LocalDate.ofEpochDay(ahead == 1 || ahead == 2 ? book.days.leaptFromDay : epochDay);
    }

    /** No later than a real date began. */
    private static long startMillis(CampaignBook book, LocalDate date) {
        Day day = book.day((int) date.toEpochDay());
        if (day != null) {
            return day.startMillis();
        }
        return date.toEpochDay() == book.days.leaptFromDay
                ? date.atStartOfDay().toInstant(EARLIEST_OFFSET).toEpochMilli()
                : Math.min(book.zone().startMillis(date), book.hoursZone().startMillis(date));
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
        long unspent = book.budget.unspent.leftNanoUsd(epochDay);
        boolean isKnown = unspent != Long.MAX_VALUE && epochDay == book.days.leaptFromDay;
        return Math.min(budget, isKnown ? unspent + budget - book.days.leaptFromBudgetNanoUsd : unspent);
    }

    private static boolean hasBegun(Day day, long nowMillis) {
        return day.startMillis() - EARLY_MILLIS <= nowMillis;
    }
}
