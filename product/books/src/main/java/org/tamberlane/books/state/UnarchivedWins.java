package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/** How wins were recorded and corrected before {@link Format#LASTING_WINS}. Only older shards and their logs need it. */
final class UnarchivedWins {
    private final Timeline timeline;
    private final BidSet won;
    private final BidSet lost;
    private final CorrectableWins correctable;
    private final RecentWins recent;
    private final Charges charges;
    private final WinTotals totals;

    UnarchivedWins(
            Timeline timeline,
            BidSet won,
            BidSet lost,
            CorrectableWins correctable,
            RecentWins recent,
            Charges charges,
            WinTotals totals) {
        this.timeline = timeline;
        this.won = won;
        this.lost = lost;
        this.correctable = correctable;
        this.recent = recent;
        this.charges = charges;
        this.totals = totals;
    }

    /** Takes a notice that is not refused. */
    void record(NoticeFields notice, @Nullable Finding finding, CampaignBook book, @Nullable Day day, WinSink winLog) {
        if (notice.stampMillis() >= timeline.oldestStampMillis() && won.add(notice)) {
            recordWin(notice, book, day, true, winLog);
        } else {
            recordFurther(notice, finding, book, day, winLog);
        }
    }

    boolean isMereRepeat(NoticeFields notice) {
        return won.contains(notice) && correctable.get(notice) == null && recent.get(notice) == null;
    }

    boolean isSettled(NoticeFields notice) {
        RecordedWin win = recent.get(notice);
        boolean keeps = timeline.format() >= Format.KEPT_FOR_CORRECTIONS;
        if (win != null) {
            return keeps ? !win.isCorrectable() : !win.isWrittenOffAsLate();
        }
        return won.contains(notice)
                && (!keeps
                        || (notice.stampMillis() >= timeline.oldestStampMillis() && correctable.get(notice) == null));
    }

    private void recordFurther(
            NoticeFields notice, @Nullable Finding finding, CampaignBook book, @Nullable Day day, WinSink winLog) {
        RecordedWin before = recent.get(notice);
        if (before == null && finding != null) {
            before = finding.recorded();
            if (before == null) {
                recordWin(notice, book, day, finding.certain(), winLog);
            }
        } else if (before == null && timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            before = correctable.get(notice);
        } else if (before == null
                && notice.kind().corrects(Notice.Kind.UNPRICED_WIN)
                && correctable.unpriced.remove(notice)) {
            before = WinState.withoutPrice(notice);
        }
        if (before != null && before.isCorrectable()) {
            correct(before, notice, book, winLog);
        }
    }

    private void recordWin(
            NoticeFields notice, CampaignBook book, @Nullable Day ofBid, boolean surelyNew, WinSink winLog) {
        Day day = ofBid == null ? book.today() : ofBid;
        timeline.sources.won(notice.source());
        book.beforeChange();
        RecordedWin win = ofBid != null && surelyNew
                ? charges.charge(notice, charges.isInTime(notice) && lost.contains(notice), book, day)
                : RecordedWin.of(notice, day.epochDay(), 0, Timing.AFTER_WINDOW);
        boolean pastHorizon = notice.stampMillis() < timeline.oldestStampMillis();
        if (timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            if (pastHorizon || win.isCorrectable()) {
                remember(notice, win, win.timing() == Timing.IN_WINDOW);
            }
        } else if (timeline.format() >= Format.RECORDS && (pastHorizon || win.isCorrectable())) {
            boolean chargedAsReserved = win.chargedNanoUsd() == notice.reservedNanoUsd() && win.aboveBidNanoUsd() == 0;
            if (!pastHorizon && win.unpriced() && chargedAsReserved) {
                correctable.unpriced.add(notice);
            } else {
                recent.put(notice, win, pastHorizon);
            }
        }
        totals.logWin(notice, win, book, day, winLog);
    }

    private void correct(RecordedWin before, NoticeFields notice, CampaignBook book, WinSink winLog) {
        Day day = book.changeableDay(before.day());
        if (day == null || !totals.shows(day, before, notice)) {
            return;
        }
        book.beforeChange();
        boolean pastHorizon = notice.stampMillis() < timeline.oldestStampMillis();
        RecordedWin after;
        if (timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            Charges.Corrected corrected = charges.correct(
                    before, correctable.keeps(before, notice), false, notice, lost.contains(notice), book, day);
            after = corrected.win();
            if (!after.equals(before)) {
                remember(notice, after, corrected.keeps());
            }
        } else {
            after = charges.correctUnkept(before, notice, lost.contains(notice), book, day);
            if (after.equals(before)) {
                return;
            }
            if (pastHorizon || after.isCorrectable()) {
                recent.put(notice, after, pastHorizon);
            } else {
                recent.remove(notice);
            }
        }
        totals.logCorrection(notice, before, after, false, book, day, winLog);
    }

    private void remember(NoticeFields notice, RecordedWin win, boolean keeps) {
        if (notice.stampMillis() < timeline.oldestStampMillis()) {
            recent.put(notice, win, true);
        } else {
            recent.remove(notice);
        }
        correctable.put(notice, win, keeps);
    }
}
