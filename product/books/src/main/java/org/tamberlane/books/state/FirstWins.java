package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.NoticeFields;

/** Puts a win on record at its first notice. */
final class FirstWins {
    private final Timeline timeline;
    private final KnownWins known;
    private final BidSet lost;
    private final LossTrust trust;
    private final Charges charges;
    private final RefusedBills refusedBills;
    private final FinalDays finalDays;
    private final FinalDayPayments payments;
    private final WinTotals totals;

    FirstWins(
            Timeline timeline,
            KnownWins known,
            BidSet lost,
            LossTrust trust,
            Charges charges,
            RefusedBills refusedBills,
            FinalDays finalDays,
            FinalDayPayments payments,
            WinTotals totals) {
        this.finalDays = finalDays;
        this.payments = payments;
        this.timeline = timeline;
        this.known = known;
        this.lost = lost;
        this.trust = trust;
        this.charges = charges;
        this.refusedBills = refusedBills;
        this.totals = totals;
    }

    /**
     * A final day can't change, so its win goes on today's line. One that a {@link Finding} left in doubt is not charged.
     *
     * @param ofBid null if that day is final
     */
    void record(NoticeFields notice, CampaignBook book, @Nullable Day ofBid, boolean surelyNew, WinSink winLog) {
        boolean wasRefused = refusedBills.withdraw(notice, book);
        Day day = ofBid == null ? book.today() : ofBid;
        if (surelyNew) {
            timeline.sources.won(notice.source());
        }
        book.beforeChange();
        RecordedWin win;
        if (ofBid != null && surelyNew) {
            win = charges.charge(notice, lost.contains(notice), book, day);
        } else {
            long gross = RecordedWin.grossNanoUsd(notice);
            boolean isPaid = surelyNew && finalDays.charge(book, notice.day(), day, gross);
            win = RecordedWin.of(notice, day.epochDay(), isPaid ? gross : 0, Timing.AFTER_WINDOW);
            if (surelyNew) {
                payments.note(notice, win, book);
            }
        }
        if (notice.stampMillis() < timeline.oldestStampMillis() || wasRefused || win.isCorrectable()) {
            known.put(notice, WinState.of(win, win.timing() == Timing.IN_WINDOW, !surelyNew));
        }
        trust.won(notice, win.timing() == Timing.AFTER_LOSS);
        if (win.isWrittenOffAsLate()) {
            timeline.restoreWait.noteUnpaid(notice);
        }
        totals.logWin(notice, win, book, day, winLog);
    }

    /** Gives one line, which no figure counts, to a win that is too old to be told from a repeat. */
    void listUnverified(NoticeFields notice, CampaignBook book, @Nullable Day ofBid, WinSink winLog) {
        Day day = ofBid == null ? book.today() : ofBid;
        known.put(notice, WinState.SETTLED);
        totals.rows++;
        winLog.add(book.id, notice, RecordedWin.unverified(day.epochDay()), timeline.ledgerMillis());
    }
}
