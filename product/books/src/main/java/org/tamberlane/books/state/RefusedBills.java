package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.NoticeFields;

/**
 * The wins that were refused as past the horizon, and are not on record. Their exchange bills them all the same, so each
 * counts once against its budgets before any more is granted, as a late write-off does.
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
        if (!concerns(notice) || !known.isCompleteFor(notice) || known.get(notice) != null) {
            return;
        }
        RecordedWin before = known.refused(notice);
        if (before == null || (before.isRepricedBy(notice) && takeBack(before, book))) {
            Day day = ofBid == null ? book.today() : ofBid;
            RecordedWin bill = RecordedWin.of(notice, day.epochDay(), 0, Timing.AFTER_WINDOW);
            known.putRefused(notice, bill);
            count(book, day, bill.priceNanoUsd());
        }
    }

    /** Must come before a win goes on record, since its record then counts. */
    void withdraw(NoticeFields notice, CampaignBook book) {
        RecordedWin before = concerns(notice) ? known.refused(notice) : null;
        if (before != null) {
            var _ = takeBack(before, book);
        }
    }

    private boolean concerns(NoticeFields notice) {
        return notice.stampMillis() < timeline.oldestStampMillis() && timeline.format() >= Format.REFUSED_BILLS;
    }

    /** Returns false if its day has moved to the history, unless it counted for nothing. */
    private static boolean takeBack(RecordedWin bill, CampaignBook book) {
        Day day = book.day(bill.day());
        if (day != null) {
            count(book, day, -bill.priceNanoUsd());
        }
        return day != null || bill.priceNanoUsd() == 0;
    }

    private static void count(CampaignBook book, Day day, long nanoUsd) {
        book.beforeChange();
        day.addRefused(nanoUsd);
        book.copyToSums();
    }
}
