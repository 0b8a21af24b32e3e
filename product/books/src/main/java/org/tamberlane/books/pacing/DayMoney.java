package org.tamberlane.books.pacing;

import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.Timeline;

/**
 * All that pacing reads from the books about a campaign's day, at one wall time. Amounts are nano-dollars.
 *
 * @param openedMillis when the day began, or the campaign last opened or got another budget or flight
 * @param midnightMillis when its leased money passes to the next day, or {@link Long#MAX_VALUE} if it ends by then
 * @param total what the total budget leaves for this day and later ones, with today's charges still in it
 * @param charged with the late write-offs, which count against the budgets too
 * @param kept held for wins whose price may still rise
 * @param leased granted, and not known to have been bid
 * @param awaiting bid, and neither resolved by a notice nor lapsed
 * @param open the same, without what dead holders had
 * @param young the part of that which was bid too recently to expect a notice
 * @param used all that was bid
 * @param resolved the part of that which had a win or a final loss
 * @param lapsed the part of that which had no notice within its window
 * @param savingFor the least that a large bid is waiting for
 * @param bid what one bid reserves
 */
public record DayMoney(
        long wallMillis,
        long openedMillis,
        long midnightMillis,
        long chargedWhenOpened,
        long budget,
        long total,
        long charged,
        long kept,
        long leased,
        long awaiting,
        long open,
        long young,
        long used,
        long resolved,
        long lapsed,
        long wins,
        AwaitedWins awaited,
        long savingFor,
        long bid,
        long winWindowMillis) {
    /** Three times as long as a typical notice takes. */
    static final long YOUNG_MILLIS = 8_000;

    public static DayMoney of(CampaignBook book, Timeline timeline) {
        Day day = book.today();
        long billed = day.chargedNanoUsd() + book.budget().lateWriteOffsNanoUsd(day);
        long billedBefore =
                book.budget().lifetimeChargedNanoUsd() + book.budget().lifetimeLateWriteOffsNanoUsd() - billed;
        long unleased = Math.max(0, day.heldNanoUsd() - book.leasedNanoUsd());
        long kept = unleased == 0 ? 0 : Math.min(unleased, book.keptNanoUsd());
        long awaiting = unleased - kept;
        long open = Math.clamp(awaiting - book.forfeitedNanoUsd(), 0, unwrapped(day.usedNanoUsd()));
        long young = awaiting == 0 ? 0 : book.unresolvedSinceNanoUsd(timeline.ledgerMillis() - YOUNG_MILLIS);
        return new DayMoney(
                timeline.wallMillis(),
                Math.max(
                        Math.max(day.startMillis(), day.replannedMillis()),
                        book.terms().startMillis()),
                book.terms().endMillis() > day.endMillis() ? day.endMillis() : Long.MAX_VALUE,
                day.chargedWhenReplannedNanoUsd(),
                day.budgetNanoUsd(),
                book.terms().totalNanoUsd() - Math.max(0, billedBefore),
                billed,
                kept,
                book.leasedNanoUsd(),
                awaiting,
                open,
                Math.clamp(young, 0, awaiting),
                unwrapped(day.usedNanoUsd()),
                Math.max(0, unwrapped(day.resolvedNanoUsd()) - book.winTimes().carriedNanoUsd(day)),
                unwrapped(day.lapsedNanoUsd()),
                day.wins(),
                AwaitedWins.of(book, timeline, open),
                book.isWanted() ? book.leastLargeWantNanoUsd() : 0,
                Math.max(1, book.terms().bidNanoUsd()),
                timeline.settings().winWindowMillis());
    }

    /** The most that the day's wins can come to. Pacing counts that as spent, since a zero says nothing of the price. */
    long owed() {
        return charged + kept;
    }

    /** About what the day's wins had reserved. */
    double won() {
        return Math.max((double) owed(), Math.min((double) wins * (double) bid, (double) resolved));
    }

    /** The share of its bid that a win pays. */
    double paidShare() {
        return ((double) owed() + (double) bid) / (won() + (double) bid);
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
