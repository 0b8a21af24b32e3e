package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/**
 * The wins that were refused as past the horizon, and are not on record. Their exchange bills them all the same, so each
 * counts once against its budgets before any more is granted, as a late write-off does. If its day is final, it takes
 * what that day left unspent, or else some of today's budget, so that no delay of notices makes a bill free.
 */
final class RefusedBills {
    private final Timeline timeline;
    private final KnownWins known;

    RefusedBills(Timeline timeline, KnownWins known) {
        this.timeline = timeline;
        this.known = known;
    }

    /**
     * Counts a refused notice, unless it may repeat one that has counted.
     *
     * @param ofBid null if that day is final
     */
    void add(NoticeFields notice, CampaignBook book, @Nullable Day ofBid) {
        if (!isNews(notice)) {
            return;
        }
        RecordedWin before = known.refused(notice);
        book.beforeChange();
        book.noteIfSkipped(notice.day());
        if (before != null) {
            takeBack(before, book);
        }
        RecordedWin stated = RecordedWin.of(notice, notice.day(), 0, Timing.AFTER_WINDOW);
        // It is never charged, so it has no fees.
        long doubted = stated.doubtedNanoUsd(notice, timeline.format()) == 0
                ? 0
                : notice.mediaNanoUsd() - stated.priceNanoUsd();
        long price = stated.priceNanoUsd() + doubted;
        int paidBy = notice.day();
        if (ofBid != null) {
            ofBid.addRefused(price, 0);
        } else if (book.budget.takeUnspent(notice.day(), price)) {
            book.today().addRefused(0, price);
        } else {
            book.today().addRefused(price, 0);
            paidBy = book.today().epochDay();
        }
        known.putRefused(
                notice,
                new RecordedWin(
                        paidBy,
                        stated.costNanoUsd() + doubted,
                        0,
                        stated.aboveBidNanoUsd(),
                        stated.timing(),
                        stated.basis()));
        book.budget.copyToSums();
    }

    /** Whether a refused notice would count. */
    boolean isNews(NoticeFields notice) {
        if (!concerns(notice) || !known.isCompleteFor(notice) || known.get(notice) != null) {
            return false;
        }
        RecordedWin before = known.refused(notice);
        // An unpriced win counts for its whole bid, so a cheaper one changes nothing.
        return before == null || before.isRepricedBy(notice);
    }

    /** Must come before a win goes on record, since its record then counts. Returns whether it had been refused. */
    boolean withdraw(NoticeFields notice, CampaignBook book) {
        RecordedWin before = concerns(notice) ? known.refused(notice) : null;
        if (before != null) {
            book.beforeChange();
            takeBack(before, book);
            book.budget.copyToSums();
        }
        return before != null;
    }

    /** Whether its bid is old enough to have been refused. */
    boolean concerns(NoticeFields notice) {
        return (notice.stampMillis() < timeline.oldestStampMillis() || timeline.restoreWait.countsRefusalOf(notice))
                && timeline.format() >= Format.REFUSED_BILLS;
    }

    /** A final day's line can't change, so today's shows the difference. */
    private void takeBack(RecordedWin bill, CampaignBook book) {
        Day day = book.day(bill.day());
        if (day != null && !day.isFinal(timeline.oldestStampMillis())) {
            day.addRefused(-bill.priceNanoUsd(), 0);
        } else {
            book.today().addRefused(0, -bill.priceNanoUsd());
            book.budget.giveBackUnspent(bill.day(), bill.priceNanoUsd());
        }
    }
}
