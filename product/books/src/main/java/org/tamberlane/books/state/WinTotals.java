package org.tamberlane.books.state;

import java.math.BigInteger;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;

/** Writes each row of the win log, and counts it in its day's figures and the shard's. */
final class WinTotals {
    /** In one day's figures. The books don't know which exchanges exist, and a bidder's key could make up any number. */
    static final int MOST_EXCHANGES = 100;

    /** No exchange can have this name. */
    private static final String OTHER_EXCHANGES = "(other)";

    /** How many the win log has been handed, ever. */
    long rows;

    /** By reason, before any corrections, since the last restore that had a random epoch. */
    Totals writtenOff = Totals.NONE;

    private final Timeline timeline;

    WinTotals(Timeline timeline) {
        this.timeline = timeline;
    }

    /** A win that is charged in time and in full changes only three numbers. */
    void logWin(NoticeFields notice, RecordedWin win, CampaignBook book, Day day, WinSink winLog) {
        if (notice.get(BidField.USER) != UserHasher.NO_USER) {
            book.noteNamedWin();
        }
        String exchange = countedUnder(notice, day);
        long fees = win.feesNanoUsd();
        if (win.timing() == Timing.IN_WINDOW && win.chargedNanoUsd() - fees == win.costNanoUsd()) {
            rows++;
            day.totals.addPlainWin(exchange, win.chargedNanoUsd(), fees);
        } else {
            count(exchange, win.totals(), book, day);
        }
        addBareFees(win.bareFeesLostByRestoreNanoUsd(), day);
        addDoubted(win.doubtedNanoUsd(notice, timeline.format()), book, day);
        winLog.add(book.id, notAhead(notice), win, timeline.ledgerMillis());
    }

    /** Counts a click or a conversion on its campaign's present day. */
    void logEvent(NoticeFields event, CampaignBook book, WinSink winLog) {
        book.beforeChange();
        Day day = book.today();
        WinRow row = WinRow.ofEvent(book.id, event.notice().in(TakenBy.NONE), day.epochDay(), timeline.ledgerMillis());
        count(countedUnder(event, day), row.totals(), book, day);
        winLog.add(row);
    }

    /** A capped win from a bidder whose clock has just leapt would count for too long, and would outlast its user's erasure. */
    private NoticeFields notAhead(NoticeFields notice) {
        long bidMillis = notice.bidTimeMillis();
        if (bidMillis <= timeline.wallMillis() + Profile.MOST_CLOCK_LEAD_MILLIS
                || notice.get(BidField.USER) == UserHasher.NO_USER
                || timeline.format() < Format.BOUNDED_WIN_TIMES) {
            return notice;
        }
        long boundedMillis = Math.min(bidMillis, UserEdits.latestBidMillis(timeline));
        var bounded = new NoticeFields(notice);
        bounded.copy(notice);
        bounded.set(BidField.TIME, boundedMillis);
        // A notice may truly be later than the books, after an outage. So it moves only as far as its bid, and not
        // before that.
        bounded.correctTime(Math.max(boundedMillis - bidMillis, Math.min(0, boundedMillis - notice.timeMillis())));
        return bounded;
    }

    private void addBareFees(long nanoUsd, Day day) {
        if (nanoUsd != 0 && timeline.format() >= Format.RESTORED_FEES) {
            Unsettled before = nanoUsd > 0 ? awaitingStatement(day) : day.unsettled;
            day.unsettled = before == null ? null : before.plusBareFees(nanoUsd);
            day.sumLateWriteOffs();
        }
    }

    private Unsettled awaitingStatement(Day day) {
        return day.unsettled == null
                ? new Unsettled(Unsettled.Stage.AWAITED, timeline.epochs.firstRow(), null)
                : day.unsettled.at(Unsettled.Stage.AWAITED);
    }

    private static void addDoubted(long nanoUsd, CampaignBook book, Day day) {
        if (nanoUsd != 0) {
            day.addDoubted(nanoUsd);
            book.budget.copyToSums();
        }
    }

    /** @param unpaid whether the day's budget does not pay for the win, and so gains nothing if that costs less */
    void logCorrection(
            NoticeFields notice,
            RecordedWin before,
            RecordedWin after,
            boolean unpaid,
            CampaignBook book,
            Day day,
            WinSink winLog) {
        long doubted =
                after.doubtedNanoUsd(notice, timeline.format()) - before.doubtedNanoUsd(notice, timeline.format());
        if (!unpaid || (doubted > 0 && timeline.format() < Format.RELEASED_DOUBTS)) {
            addDoubted(doubted, book, day);
        }
        long moreBareFees = unpaid ? 0 : after.bareFeesLostByRestoreNanoUsd() - before.bareFeesLostByRestoreNanoUsd();
        // A foreign bill that was worked out from the dollars may change though they don't.
        if (after.totals().equals(before.totals())
                && (timeline.format() < Format.DOUBTED_PRICES
                        || correction(notice, before, after, book).exchangeCostNanos() == 0)) {
            addBareFees(moreBareFees, day);
            return;
        }
        Totals change = after.totals().minus(before.totals());
        Totals more = change;
        if (unpaid) {
            more = change.newWriteOffs()
                    .plus(new Totals(Math.max(0, change.chargedNanoUsd()), 0, 0, 0, 0, 0))
                    .withFees(change.feesNanoUsd().max(BigInteger.ZERO));
        }
        String exchange = countedUnder(notice, day);
        if (!more.equals(change)) {
            day.credits.add(exchange, more.minus(change));
        }
        count(exchange, more, book, day);
        addBareFees(moreBareFees, day);
        winLog.add(correction(notice, before, after, book));
    }

    private WinRow correction(NoticeFields notice, RecordedWin before, RecordedWin after, CampaignBook book) {
        Notice sent = notice.notice();
        var asRecorded = new Notice(
                after.basis(), sent.bid(), after.costNanoUsd(), sent.timeMillis(), TakenBy.NONE, sent.billedNanos());
        return new WinRow(book.id, asRecorded, after, before, timeline.ledgerMillis());
    }

    /** A repeat that names another campaign, exchange or amount than the first must not take back what isn't there. */
    boolean shows(Day day, RecordedWin win, NoticeFields notice) {
        return day.totals.get(countedUnder(notice, day)).includes(win.totals());
    }

    /** Counts a row of the win log. */
    private void count(String exchange, Totals more, CampaignBook book, Day day) {
        rows++;
        day.totals.add(exchange, more);
        if (more.restoreNanoUsd().signum() > 0) {
            day.unsettled = awaitingStatement(day);
        }
        if (more.afterLossNanoUsd().signum() != 0
                || more.afterWindowNanoUsd().signum() != 0
                || more.restoreNanoUsd().signum() != 0) {
            day.sumLateWriteOffs();
            book.budget.copyToSums();
        }
        if (more.writtenOffNanoUsd().signum() > 0 && timeline.format() >= Format.RECORDS) {
            writtenOff = writtenOff.plus(more.newWriteOffs());
        }
    }

    private String countedUnder(NoticeFields notice, Day day) {
        return countedUnder(notice, day.totals.size() < MOST_EXCHANGES || day.totals.has(notice.exchange()));
    }

    /** The name to count a bid's notice under, given whether its day's figures have room for its exchange. */
    String countedUnder(NoticeFields notice, boolean fits) {
        return fits || timeline.format() < Format.BOUNDED_EXCHANGES ? notice.exchange() : OTHER_EXCHANGES;
    }
}
