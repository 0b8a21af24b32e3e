package org.tamberlane.books.state;

import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/** Changes a win that is on record, when a further notice says more of it. */
final class Corrections {
    private final Timeline timeline;
    private final KnownWins known;
    private final BidSet lost;
    private final Charges charges;
    private final FinalDays finalDays;
    private final FinalDayPayments payments;
    private final WinTotals totals;

    Corrections(
            Timeline timeline,
            KnownWins known,
            BidSet lost,
            Charges charges,
            FinalDays finalDays,
            FinalDayPayments payments,
            WinTotals totals) {
        this.finalDays = finalDays;
        this.payments = payments;
        this.timeline = timeline;
        this.known = known;
        this.lost = lost;
        this.charges = charges;
        this.totals = totals;
    }

    /**
     * What a further notice adds to a win's gross that its bid's kept money does not pay for.
     *
     * @param ofBid null if that day is final
     */
    long unheldNanoUsd(NoticeFields sent, WinState state, @Nullable Day ofBid) {
        RecordedWin before = state.win();
        NoticeFields notice = before == null ? sent : before.complete(sent);
        if (before == null || !before.isRepricedBy(notice, timeline.format())) {
            return 0;
        }
        if (ofBid != null && before.day() == notice.day() && !state.doubtful()) {
            boolean isKept = state.keeps() && charges.isInTime(notice) && !timeline.restoreWait.hasReleased(notice);
            if (isKept || !totals.shows(ofBid, before, notice)) {
                return 0;
            }
        }
        return Math.max(0, RecordedWin.grossNanoUsd(notice) - before.chargedNanoUsd());
    }

    void apply(NoticeFields sent, WinState state, CampaignBook book, WinSink winLog) {
        RecordedWin before = state.win();
        if (before == null) {
            return;
        }
        NoticeFields notice = before.complete(sent);
        book.beforeChange();
        Day open = book.changeableDay(before.day());
        Day day = Objects.requireNonNullElse(open, book.today());
        boolean unpaid = open == null || before.day() != notice.day() || state.doubtful();
        long chargedBeforeNanoUsd = day.chargedNanoUsd();
        RecordedWin after = before;
        boolean keeps = false;
        if (unpaid) {
            boolean surelyOnce = !state.doubtful() && known.isCompleteFor(notice);
            LongPredicate chargeFinal = more -> surelyOnce && finalDays.charge(book, notice.day(), day, more);
            after = charges.correctUnpaid(before, notice, book, day, chargeFinal);
            if (surelyOnce && !after.equals(before)) {
                payments.note(notice, after, book);
            }
        } else if (totals.shows(day, before, notice)) {
            Charges.Corrected corrected = charges.correct(
                    before, state.keeps(), known.isCompleteFor(notice), notice, lost.contains(notice), book, day);
            after = corrected.win();
            keeps = corrected.keeps();
        }
        if (!after.equals(before)) {
            known.replace(notice, WinState.of(after, keeps, state.doubtful()));
            totals.logCorrection(notice, before, after, unpaid, book, day, winLog);
            if (unpaid && timeline.format() >= Format.RELEASED_DOUBTS) {
                release(notice, before, after, book);
                addDoubt(notice, before, after, book, day, chargedBeforeNanoUsd - day.chargedNanoUsd());
            }
            if (after.isWrittenOffAsLate()) {
                timeline.restoreWait.noteUnpaid(notice);
            }
        }
    }

    /** A doubt that replaces a charge counts against the total budgets, and against the line only for what that has got back. */
    private void addDoubt(
            NoticeFields notice,
            RecordedWin before,
            RecordedWin after,
            CampaignBook book,
            Day line,
            long regainedNanoUsd) {
        long nanoUsd =
                after.doubtedNanoUsd(notice, timeline.format()) - before.doubtedNanoUsd(notice, timeline.format());
        if (nanoUsd > 0) {
            long ofLine = Math.clamp(regainedNanoUsd, 0, nanoUsd);
            line.addDoubted(ofLine);
            book.budget.addFinalWriteOff(nanoUsd - ofLine);
        }
    }

    /** The line that counts the win's doubt and write-off can't be relieved of them, but the budgets over it can. */
    private void release(NoticeFields notice, RecordedWin before, RecordedWin after, CampaignBook book) {
        int format = timeline.format();
        long nanoUsd = Math.max(0, before.doubtedNanoUsd(notice, format) - after.doubtedNanoUsd(notice, format))
                + Math.max(0, before.uncoveredNanoUsd() - after.uncoveredNanoUsd());
        if (nanoUsd > 0) {
            book.budget.repayWriteOff(nanoUsd);
            if (before.day() == notice.day() && book.changeableDay(notice.day()) == null) {
                book.budget.addToFinalBill(notice.day(), -nanoUsd);
            }
        }
    }
}
