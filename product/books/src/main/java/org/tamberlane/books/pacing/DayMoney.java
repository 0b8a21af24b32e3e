package org.tamberlane.books.pacing;

import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.Timeline;

/**
 * All that pacing reads from the books about a campaign's day, at one wall time. Amounts are nano-dollars.
 *
 * @param openedMillis when the day began, or the campaign last opened or got another budget or flight
 * @param opensInDay that was later than the day's first millisecond, in which each day is opened
 * @param midnightMillis when its leased money passes to the next day, or {@link Long#MAX_VALUE} if it ends by then
 * @param total what the total budget leaves for this day and later ones, with today's charges still in it
 * @param charged with the late write-offs, which count against the budgets too
 * @param kept held for wins whose price may still rise
 * @param leased granted, and not known to have been bid
 * @param awaiting bid, and neither resolved by a notice nor lapsed
 * @param used all that was bid
 * @param resolved the part of that which had a win or a final loss
 * @param lapsed the part of that which had no notice within its window
 * @param awaited what its open bids should bring
 * @param savingFor the least that a large bid is waiting for
 * @param bid what one bid reserves at the campaign's highest price
 * @param winWindowMillis the billing window that its bids usually have
 */
public record DayMoney(
        long wallMillis,
        long openedMillis,
        boolean opensInDay,
        long midnightMillis,
        long chargedWhenOpened,
        long budget,
        long total,
        long charged,
        long kept,
        long leased,
        long awaiting,
        long used,
        long resolved,
        long lapsed,
        long wins,
        AwaitedWins awaited,
        long savingFor,
        long bid,
        boolean isPriceSteered,
        long winWindowMillis) {
    public static DayMoney of(CampaignBook book, Timeline timeline, WinEstimator estimator) {
        return of(book, timeline, estimator.awaited(book), estimator.usualWindowMillis(book.number()));
    }

    static DayMoney of(CampaignBook book, Timeline timeline, AwaitedWins awaited, long windowMillis) {
        Day day = book.today();
        long billed = day.chargedNanoUsd() + book.budget().lateWriteOffsNanoUsd(day);
        long billedBefore =
                book.budget().lifetimeChargedNanoUsd() + book.budget().lifetimeLateWriteOffsNanoUsd() - billed;
        long unleased = Math.max(0, day.heldNanoUsd() - book.leasedNanoUsd());
        long kept = unleased == 0 ? 0 : Math.min(unleased, book.keptNanoUsd());
        return new DayMoney(
                timeline.wallMillis(),
                Math.max(
                        Math.max(day.startMillis(), day.replannedMillis()),
                        book.terms().startMillis()),
                Math.max(day.replannedMillis(), book.terms().startMillis()) > day.startMillis() + 1,
                book.terms().endMillis() > day.endMillis() ? day.endMillis() : Long.MAX_VALUE,
                day.chargedWhenReplannedNanoUsd(),
                day.budgetNanoUsd(),
                book.terms().totalNanoUsd() - Math.max(0, billedBefore),
                billed,
                kept,
                book.leasedNanoUsd(),
                unleased - kept,
                unwrapped(day.usedNanoUsd()),
                unwrapped(day.resolvedNanoUsd()),
                unwrapped(day.lapsedNanoUsd()),
                day.wins(),
                awaited,
                book.isWanted() ? book.leastLargeWantNanoUsd() : 0,
                Math.max(1, book.terms().bidNanoUsd()),
                book.terms().isPriceSteered(),
                windowMillis);
    }

    /** The most that the day's wins can come to. Pacing counts that as spent, since a zero says nothing of the price. */
    long owed() {
        return charged + kept;
    }

    /** About what the day's wins had reserved. */
    double won() {
        return Math.max((double) owed(), Math.min((double) wins * (double) bid, (double) resolved));
    }

    /** What the day has been charged, and will be for the bids that were made. */
    public double expected() {
        return (double) owed() + awaited.paidShare() * unheard();
    }

    /** The open bids that should still get a win, as far as the books hold any. */
    double unheard() {
        return Math.min(awaited.unheardNanoUsd(), (double) awaiting);
    }

    double young() {
        return Math.min(awaited.youngNanoUsd(), (double) awaiting);
    }

    /** How long a lost bid holds its money. */
    double holdMillis() {
        return (double) (winWindowMillis + Plan.RELEASE_MILLIS);
    }

    /** Stands in for the mark of a day that has none. Charges from before the opening show that bidding began long ago. */
    PlanMark opening() {
        return new PlanMark(
                openedMillis, chargedWhenOpened, 0, 0, used == 0 ? 0 : chargedWhenOpened == 0 ? openedMillis : 1, 0);
    }

    private static long unwrapped(long runningTotal) {
        return runningTotal < 0 ? Long.MAX_VALUE : runningTotal;
    }
}
