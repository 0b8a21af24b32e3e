package org.tamberlane.books.state;

import java.util.function.LongPredicate;
import org.tamberlane.books.released.UnkeptCorrections;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/** Moves the money of a bid that has an outcome: out of what is held for it, or else out of what is free. */
final class Charges {
    private final Timeline timeline;
    private final Accounts accounts;
    private final Leases leases;
    private final Periods periods;
    private final Claimants claimants;
    private final KeptMoney kept;

    /** How a win stands after a notice, and whether what its bid reserved beyond its charge is kept for it. */
    record Corrected(RecordedWin win, boolean keeps) {}

    Charges(Timeline timeline, Accounts accounts, Leases leases, Periods periods, Claimants claimants, KeptMoney kept) {
        this.accounts = accounts;
        this.kept = kept;
        this.timeline = timeline;
        this.leases = leases;
        this.periods = periods;
        this.claimants = claimants;
    }

    /** Whether a bid's money has not lapsed: its period is open, or a claim has kept it for this notice. */
    boolean isInTime(NoticeFields notice) {
        return periods.isOpen(notice) || claimants.cover(notice);
    }

    /** The account that still holds a bid's price. Only a restore can lose it while the notice is in time. */
    int accountHolding(NoticeFields notice) {
        BrokerLease lease = isInTime(notice) ? leases.get(notice.brokerLease()) : null;
        int account = lease == null ? Arena.NONE : lease.find(notice.campaign(), notice.generation());
        return account != Arena.NONE && accounts.holds(account, notice.day(), notice.reservedNanoUsd())
                ? account
                : Arena.NONE;
    }

    void resolveLoss(int account, NoticeFields notice) {
        observerOf(notice).lost(notice.campaign(), notice.permitStampMillis(), notice.reservedNanoUsd());
        resolve(account, notice, 0);
    }

    private BidObserver observerOf(NoticeFields bid) {
        return accounts.observer.in(Windows.of(bid.generation()));
    }

    private void resolve(int account, NoticeFields notice, long chargedNanoUsd) {
        if (!periods.isOpen(notice)) {
            claimants.notePayment(notice);
        }
        periods.resolve(account, notice.stampMillis(), notice.reservedNanoUsd());
        accounts.resolve(account, notice.day(), notice.reservedNanoUsd(), chargedNanoUsd);
    }

    /** Takes a bid's first win. */
    RecordedWin charge(NoticeFields notice, boolean afterLoss, CampaignBook book, Day day) {
        long gross = RecordedWin.grossNanoUsd(notice);
        int account = afterLoss ? Arena.NONE : accountHolding(notice);
        if (account != Arena.NONE) {
            RecordedWin win = RecordedWin.of(notice, day.epochDay(), gross, Timing.IN_WINDOW);
            observerOf(notice)
                    .won(
                            notice.campaign(),
                            notice.exchange(),
                            notice.permitStampMillis(),
                            notice.reservedNanoUsd(),
                            win.mayBeRepriced() ? notice.reservedNanoUsd() : gross);
            if (win.mayBeRepriced() && timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
                resolve(account, notice, notice.reservedNanoUsd());
                kept.keep(notice, win, notice.reservedNanoUsd() - gross);
            } else {
                resolve(account, notice, gross);
            }
            return win;
        }
        long covered = chargeUnheld(notice, afterLoss, book, day, gross) ? gross : 0;
        Timing timing = Timing.AFTER_WINDOW;
        if (covered == gross && timeline.restoreWait.awaits(notice)) {
            timing = Timing.IN_WINDOW;
        } else if (covered < gross && timeline.restoreWait.mayHaveLostBudgetOf(notice)) {
            timing = Timing.AFTER_RESTORE;
        }
        return RecordedWin.of(notice, day.epochDay(), covered, afterLoss ? Timing.AFTER_LOSS : timing);
    }

    /**
     * Takes a further notice of a win. The first readable price or multiplier replaces a missing one. A notice that was
     * taken in time is paid from the bid's own money, even if a late repeat has overtaken it. What a late one adds is
     * paid from the free money of the bid's day if that covers it all, or else written off.
     *
     * @param keptBefore whether what the bid reserved beyond its charge has been kept for it
     * @param surelyOnce whether the win is on record only once, so that a new price may be charged after a write-off
     */
    Corrected correct(
            RecordedWin before,
            boolean keptBefore,
            boolean surelyOnce,
            NoticeFields notice,
            boolean afterLoss,
            CampaignBook book,
            Day day) {
        boolean reprices = before.isRepricedBy(notice, timeline.format());
        RecordedWin priced = reprices ? RecordedWin.of(notice, before.day(), 0, before.timing()) : before;
        long gross = priced.grossNanoUsd();
        boolean ofItsDay = before.day() == notice.day();
        boolean keeps = keptBefore && ofItsDay && !timeline.restoreWait.hasReleased(notice);
        // The day is first charged all that the win may have, and then gets back what it does not need.
        long paid = before.chargedNanoUsd();
        if (keeps && isInTime(notice)) {
            paid += kept.charge(notice, before, notice.reservedNanoUsd() - paid);
        } else if (gross > paid
                && ofItsDay
                && before.timing() == Timing.AFTER_WINDOW
                && !afterLoss
                && claimants.cover(notice)) {
            int account = accountHolding(notice);
            if (account != Arena.NONE && paid < notice.reservedNanoUsd()) {
                resolve(account, notice, notice.reservedNanoUsd() - paid);
                paid = notice.reservedNanoUsd();
                keeps = true;
            }
        }
        if (gross > paid
                && ofItsDay
                && (before.unpaidNanoUsd() == 0 || (reprices && surelyOnce))
                && chargeUnheld(notice, afterLoss, book, day, gross - paid)) {
            paid = gross;
        }
        boolean awaitsStatement = gross > paid
                && ofItsDay
                && before.timing() != Timing.AFTER_LOSS
                && timeline.restoreWait.mayHaveLostBudgetOf(notice);
        RecordedWin after = priced.paidWith(paid, awaitsStatement ? Timing.AFTER_RESTORE : before.timing());
        if (keeps && after.mayBeRepriced()) {
            kept.keep(notice, after, paid - after.chargedNanoUsd());
        } else {
            book.budget.move(day, after.chargedNanoUsd() - paid, 0);
        }
        return new Corrected(after, keeps);
    }

    /**
     * Takes a further notice of a win that no open day may pay for, as its own is final or it may be a repeat. What a
     * price adds is charged if {@link FinalDays} can pay it all, or else written off. What it takes off a charge
     * goes back to that day and the total budget.
     *
     * @param day the one that shows the difference
     * @param chargeFinal charges an amount to the bid's final day, and says whether it could
     */
    RecordedWin correctUnpaid(
            RecordedWin before, NoticeFields notice, CampaignBook book, Day day, LongPredicate chargeFinal) {
        if (!before.isRepricedBy(notice, timeline.format())) {
            return before;
        }
        long gross = RecordedWin.grossNanoUsd(notice);
        if (gross > before.chargedNanoUsd() && chargeFinal.test(gross - before.chargedNanoUsd())) {
            return RecordedWin.of(notice, day.epochDay(), gross, before.timing());
        }
        RecordedWin same =
                RecordedWin.of(notice, before.day(), Math.min(before.chargedNanoUsd(), gross), before.timing());
        if (same.totals().equals(before.totals())) {
            return same;
        }
        return book.budget.refundFinal(notice.day(), day, before.chargedNanoUsd() - same.chargedNanoUsd())
                ? same.on(day.epochDay())
                : before;
    }

    /** Charges money that is not held for the bid, if there is that much. */
    private boolean chargeUnheld(NoticeFields notice, boolean afterLoss, CampaignBook book, Day day, long nanoUsd) {
        if (timeline.restoreWait.mayShareRealDay(notice) && nanoUsd > book.budget.leftByRealDayNanoUsd(day)) {
            return false;
        }
        if (nanoUsd <= book.budget.uncommittedNanoUsd(day)) {
            book.budget.move(day, nanoUsd, 0);
            return true;
        }
        if (!afterLoss && timeline.restoreWait.fitsBeforeCut(notice, book, day, nanoUsd)) {
            book.sums.chargeAboveBudget(book.row, day.row(), nanoUsd);
            return true;
        }
        return false;
    }

    /** As {@link #correct}, before {@link Format#KEPT_FOR_CORRECTIONS}. */
    RecordedWin correctUnkept(RecordedWin before, NoticeFields notice, boolean afterLoss, CampaignBook book, Day day) {
        boolean claimed =
                before.isWrittenOffAsLate() && !afterLoss && before.day() == notice.day() && claimants.cover(notice);
        int account = claimed ? accountHolding(notice) : Arena.NONE;
        RecordedWin after = UnkeptCorrections.correct(
                before, notice, timeline.format(), book.budget.uncommittedNanoUsd(day), account != Arena.NONE);
        if (account != Arena.NONE) {
            resolve(account, notice, after.chargedNanoUsd());
        } else {
            book.budget.move(day, after.chargedNanoUsd() - before.chargedNanoUsd(), 0);
        }
        return after;
    }
}
