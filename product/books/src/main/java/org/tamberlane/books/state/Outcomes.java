package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.WinSink;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.history.History;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Turns notices into charges, each win once, and releases the money of the bids that they resolve. */
final class Outcomes {
    private static final long DAY_MILLIS = 86_400_000;

    /** In one day's figures. The books don't know which exchanges exist, and a bidder's key could make up any number. */
    private static final int MOST_EXCHANGES = 100;

    /** No exchange can have this name. */
    private static final String OTHER_EXCHANGES = "(other)";

    final BidSet won = new BidSet();
    final BidSet lost = new BidSet();

    final CorrectableWins correctable = new CorrectableWins();
    final RecentWins recent = new RecentWins();
    final KnownWins known;
    final PastHorizons horizons = new PastHorizons();
    private final NavigableMap<Long, SortedMap<String, Long>> refusalsByUtcDay = new TreeMap<>();
    private final RecentRefusals recentRefusals = new RecentRefusals();
    private final RefusedBills refusedBills;
    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final Charges charges;
    private final Claimants claimants;
    private long wins;
    private Totals writtenOff = Totals.NONE;

    Outcomes(Timeline timeline, History history, CampaignTable campaigns, Charges charges, Claimants claimants) {
        this.timeline = timeline;
        this.known = new KnownWins(timeline, history, won, correctable, recent);
        this.refusedBills = new RefusedBills(timeline, known);
        this.campaigns = campaigns;
        this.charges = charges;
        this.claimants = claimants;
    }

    Totals writtenOff() {
        return writtenOff;
    }

    long wins() {
        return wins;
    }

    /** Whether only the win log can tell if this notice is a repeat. */
    boolean needsFinding(NoticeFields notice) {
        return notice.stampMillis() < timeline.oldestStampMillis()
                && isOwedRecord(notice)
                && (winsLast()
                        ? !known.isCompleteFor(notice) && known.get(notice) == null
                        : recent.get(notice) == null);
    }

    boolean isMereRepeat(NoticeFields notice) {
        return notice.kind() != Notice.Kind.FINAL_LOSS
                && notice.stampMillis() >= timeline.oldestStampMillis()
                && (winsLast()
                        ? isSettled(notice)
                        : won.contains(notice) && correctable.get(notice) == null && recent.get(notice) == null);
    }

    boolean isSettled(NoticeFields notice) {
        if (winsLast()) {
            WinState state = known.get(notice);
            return state != null && state.isSettled();
        }
        RecordedWin win = recent.get(notice);
        boolean keeps = timeline.format() >= Format.KEPT_FOR_CORRECTIONS;
        if (win != null) {
            return keeps ? !win.isCorrectable() : !win.isWrittenOffAsLate();
        }
        return won.contains(notice)
                && (!keeps
                        || (notice.stampMillis() >= timeline.oldestStampMillis() && correctable.get(notice) == null));
    }

    /** Records a notice. It has a finding if it needs one. */
    Receipt record(NoticeFields notice, @Nullable Finding finding, WinSink winLog) {
        boolean isOurs = timeline.epochs.shareCampaignOf(notice);
        if (notice.isLoss()) {
            // Past the horizon, nothing tells whether the bid has won.
            if (isOurs && notice.stampMillis() >= timeline.oldestStampMillis()) {
                recordLoss(notice);
            }
            return Receipt.SAVED;
        }
        CampaignBook book = isOurs ? campaigns.get(notice.campaign()) : null;
        boolean pastHorizon = notice.stampMillis() < timeline.oldestStampMillis();
        Day day = book == null ? null : dayOf(notice, book);
        boolean tooOld = pastHorizon || day == null || timeline.restoreWait.isPastHorizon(notice);
        if (book == null || (tooOld && !isOwedRecord(notice))) {
            refuse(notice, book);
            if (book != null) {
                refusedBills.add(notice, book, day);
            }
            return Receipt.GONE;
        }
        if (notice.isForwarded()) {
            withdrawRefusal(notice, book);
        }
        if (!pastHorizon && won.add(notice)) {
            recordWin(notice, book, day, true, winLog);
            return Receipt.SAVED;
        }
        if (winsLast()) {
            recordFurther(notice, finding, book, day, winLog);
        } else {
            recordFurtherUnarchived(notice, finding, book, day, winLog);
        }
        return Receipt.SAVED;
    }

    /** Takes a notice that is a repeat, or past the horizon. */
    private void recordFurther(
            NoticeFields notice, @Nullable Finding finding, CampaignBook book, @Nullable Day ofBid, WinSink winLog) {
        WinState state = known.get(notice);
        if (state == null && finding != null && finding.recorded() != null) {
            state = known.fromOlderFormat(finding.recorded(), notice);
        }
        if (state == null) {
            recordWin(notice, book, ofBid, finding == null || finding.certain(), winLog);
            return;
        }
        RecordedWin before = state.win();
        if (before == null) {
            return;
        }
        book.beforeChange();
        Day open = openDay(book, before.day());
        Day day = Objects.requireNonNullElse(open, book.today());
        boolean unpaid = open == null || before.day() != notice.day() || state.doubtful();
        RecordedWin after = before;
        boolean keeps = false;
        if (unpaid) {
            after = charges.correctUnpaid(before, notice, book, day);
        } else if (shows(day, before, notice)) {
            Charges.Corrected corrected = charges.correct(
                    before, state.keeps(), known.isCompleteFor(notice), notice, lost.contains(notice), book, day);
            after = corrected.win();
            keeps = corrected.keeps();
        }
        if (!after.equals(before)) {
            known.replace(notice, WinState.of(after, keeps, state.doubtful()));
            logCorrection(notice, before, after, unpaid, book, day, winLog);
            if (after.isWrittenOffAsLate()) {
                timeline.restoreWait.noteUnpaid(notice);
            }
        }
    }

    /** Charges those of a campaign's {@link OwedWins} that its budgets now have room for. */
    void chargeOwed(CampaignBook book, WinSink winLog) {
        timeline.restoreWait.owed.settle(book.number(), notice -> chargeOwed(notice, book, winLog));
    }

    /** Returns false if the win must go on waiting. */
    private boolean chargeOwed(NoticeFields notice, CampaignBook book, WinSink winLog) {
        Day day = openDay(book, notice.day());
        if (day == null) {
            return true;
        }
        if (book.budget.uncommittedNanoUsd(day) == 0) {
            return false;
        }
        WinState state = known.get(notice);
        RecordedWin before = state == null || state.doubtful() ? null : state.win();
        if (before == null
                || !before.isWrittenOffAsLate()
                || before.day() != notice.day()
                || !shows(day, before, notice)) {
            return true;
        }
        if (before.uncoveredNanoUsd() > book.budget.uncommittedNanoUsd(day)) {
            return false;
        }
        book.beforeChange();
        book.budget.move(day, before.uncoveredNanoUsd(), 0);
        RecordedWin after = before.chargedInFull();
        known.replace(notice, WinState.of(after, false, false));
        logCorrection(notice, before, after, false, book, day, winLog);
        return true;
    }

    void forgetOwedOfFinalDays() {
        timeline.restoreWait.owed.forget(
                (campaign, epochDay) -> openDay(campaigns.all().get(campaign), epochDay) == null);
    }

    /** As {@link #recordFurther}, before {@link Format#LASTING_WINS}. */
    private void recordFurtherUnarchived(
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
            correctUnarchived(before, notice, book, winLog);
        }
    }

    /** Forgets the losses that are past the horizon and all claims, and moves out the wins that are past the horizon. */
    void forgetOld() {
        recent.forgetBefore(timeline.oldestStampMillis());
        if (winsLast()) {
            horizons.note(timeline.settings(), timeline.bidStampMillis());
            lost.dropBefore(Math.min(timeline.oldestStampMillis(), claimants.oldestStampMillis()));
            lost.compressBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
            known.age();
            correctable.forgetBefore(known.unarchivedFromMillis(), claimants.oldestStampMillis());
        } else {
            correctable.forgetBefore(timeline.oldestStampMillis(), claimants.oldestStampMillis());
            lost.dropBefore(claimants.oldestStampMillis());
            won.dropBefore(timeline.oldestStampMillis());
        }
        won.compressBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
        correctable.unpriced.compressBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
        correctable.keeping.compressBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
    }

    List<Refusals> refusals() {
        List<Refusals> all = new ArrayList<>();
        refusalsByUtcDay.forEach((day, counts) ->
                counts.forEach((exchange, count) -> all.add(new Refusals(LocalDate.ofEpochDay(day), exchange, count))));
        return all;
    }

    void write(WireWriter out) {
        out.number(wins)
                .list(
                        refusals(),
                        (item, each) -> item.number(each.day().toEpochDay())
                                .text(each.exchange())
                                .number(each.notices()));
        writtenOff.write(out);
        recentRefusals.write(out);
    }

    void read(WireReader in) {
        wins = in.amount();
        for (int left = in.index(); left > 0; left--) {
            refusalsOn(in.amount()).put(in.text(), in.amount());
        }
        if (in.more()) {
            writtenOff = Totals.read(in);
        }
        if (in.more()) {
            recentRefusals.read(in);
        }
    }

    private boolean winsLast() {
        return timeline.format() >= Format.LASTING_WINS;
    }

    /** Whether a bidder took the win before the horizon, as far as it knew, and has kept it since. */
    private boolean isOwedRecord(NoticeFields notice) {
        return notice.isForwarded() && notice.kind() != Notice.Kind.FINAL_LOSS && wasTakenInTime(notice);
    }

    private boolean wasTakenInTime(NoticeFields notice) {
        long ageMillis = notice.takenStampMillis() - Terms.PERMIT_MILLIS - notice.stampMillis();
        long horizonMillis = winsLast()
                ? horizons.longestSince(notice.stampMillis(), timeline.settings())
                : timeline.settings().horizonMillis();
        return ageMillis <= horizonMillis;
    }

    /** The bid's day, if that is open. Books that were restored since the bid may never have had it. */
    private @Nullable Day dayOf(NoticeFields notice, CampaignBook book) {
        if (book.day(notice.day()) == null
                && timeline.format() >= Format.DAYS_SINCE_BACKUP
                && notice.stampMillis() >= timeline.oldestStampMillis()
                && timeline.epochs.mayHaveMissedDayOf(
                        notice, timeline.format() >= Format.RESTORE_WAITS ? timeline.wallMillis() : 0)) {
            book.beforeChange();
            return book.days.openMissed(notice.day(), book.zone(), timeline);
        }
        return openDay(book, notice.day());
    }

    private @Nullable Day openDay(CampaignBook book, int epochDay) {
        Day day = book.day(epochDay);
        return day == null || day.isFinal(timeline.oldestStampMillis()) ? null : day;
    }

    private void recordLoss(NoticeFields notice) {
        int account = charges.accountHolding(notice);
        if (account != Arena.NONE && !won.contains(notice) && lost.add(notice)) {
            charges.resolveLoss(account, notice);
            timeline.sources.lost(notice.source(), notice.stampMillis());
        } else if (timeline.restoreWait.awaits(notice) && !won.contains(notice)) {
            lost.add(notice);
        }
    }

    /** A final day can't change, so its win is written off today. Nor is one charged that may have been before. */
    private void recordWin(
            NoticeFields notice, CampaignBook book, @Nullable Day ofBid, boolean surelyNew, WinSink winLog) {
        boolean wasRefused = refusedBills.withdraw(notice, book);
        Day day = ofBid == null ? book.today() : ofBid;
        if (surelyNew || !winsLast()) {
            timeline.sources.won(notice.source());
        }
        book.beforeChange();
        RecordedWin win = ofBid != null && surelyNew
                ? charges.charge(notice, (winsLast() || charges.isInTime(notice)) && lost.contains(notice), book, day)
                : RecordedWin.of(notice, day.epochDay(), 0, Timing.AFTER_WINDOW);
        boolean pastHorizon = notice.stampMillis() < timeline.oldestStampMillis();
        if (winsLast()) {
            if (pastHorizon || wasRefused || win.isCorrectable()) {
                known.put(notice, WinState.of(win, win.timing() == Timing.IN_WINDOW, !surelyNew));
            }
            if (win.isWrittenOffAsLate()) {
                timeline.restoreWait.noteUnpaid(notice);
            }
        } else if (timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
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
        count(notice, win, book, day);
        winLog.add(book.id, notice, win, timeline.ledgerMillis());
    }

    private void correctUnarchived(RecordedWin before, NoticeFields notice, CampaignBook book, WinSink winLog) {
        Day day = openDay(book, before.day());
        if (day == null || !shows(day, before, notice)) {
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
        logCorrection(notice, before, after, false, book, day, winLog);
    }

    /** A repeat that names another campaign, exchange or amount than the first must not take back what isn't there. */
    private boolean shows(Day day, RecordedWin win, NoticeFields notice) {
        return day.totals.get(countedUnder(notice, day)).includes(win.totals());
    }

    /** @param unpaid whether the day's budget does not pay for the win, and so gains nothing if that costs less */
    private void logCorrection(
            NoticeFields notice,
            RecordedWin before,
            RecordedWin after,
            boolean unpaid,
            CampaignBook book,
            Day day,
            WinSink winLog) {
        if (after.totals().equals(before.totals())) {
            return;
        }
        Totals change = after.totals().minus(before.totals());
        Totals more = unpaid ? change.newWriteOffs() : change;
        String exchange = countedUnder(notice, day);
        if (!more.equals(change)) {
            day.credits.add(exchange, more.minus(change));
        }
        count(exchange, more, book, day);
        var asRecorded = new Notice(after.basis(), notice.notice().bid(), after.costNanoUsd(), notice.timeMillis());
        winLog.add(new WinRow(book.id, asRecorded, after, before, timeline.ledgerMillis()));
    }

    private void remember(NoticeFields notice, RecordedWin win, boolean keeps) {
        if (notice.stampMillis() < timeline.oldestStampMillis()) {
            recent.put(notice, win, true);
        } else {
            recent.remove(notice);
        }
        correctable.put(notice, win, keeps);
    }

    /** A win that is charged in time and in full changes only three numbers. */
    private void count(NoticeFields notice, RecordedWin win, CampaignBook book, Day day) {
        String exchange = countedUnder(notice, day);
        if (win.timing() == Timing.IN_WINDOW && win.chargedNanoUsd() == win.costNanoUsd()) {
            wins++;
            day.totals.addPlainWin(exchange, win.chargedNanoUsd());
        } else {
            count(exchange, win.totals(), book, day);
        }
    }

    /** Counts a row of the win log. */
    private void count(String exchange, Totals more, CampaignBook book, Day day) {
        wins++;
        day.totals.add(exchange, more);
        if (more.afterLossNanoUsd().signum() != 0 || more.afterWindowNanoUsd().signum() != 0) {
            day.sumLateWriteOffs();
            book.budget.copyToSums();
        }
        if (more.writtenOffNanoUsd().signum() > 0 && timeline.format() >= Format.RECORDS) {
            writtenOff = writtenOff.plus(more.newWriteOffs());
        }
    }

    private void refuse(NoticeFields notice, @Nullable CampaignBook book) {
        long today = timeline.wallMillis() / DAY_MILLIS;
        if (timeline.format() >= Format.REFUSED_ONCE
                && notice.taker() != 0
                && (isStrayCopy(notice, book) || !recentRefusals.add(notice, today))) {
            return;
        }
        if (book != null) {
            book.beforeChange();
            book.refusedNotices++;
        }
        SortedMap<String, Long> refusals = refusalsOn(today);
        refusals.merge(
                countedUnder(notice, refusals.size() < MOST_EXCHANGES || refusals.containsKey(notice.exchange())),
                1L,
                Long::sum);
        if (timeline.format() < Format.RECORDS) {
            refusalsByUtcDay.headMap(today - timeline.settings().historyDays()).clear();
        } else if (refusalsByUtcDay.size() > timeline.settings().historyDays() + 1) {
            // By count and not by date, which a wrong clock could move past all of them.
            refusalsByUtcDay.pollFirstEntry();
        }
    }

    /** Whether it came in time and was held up on the way, while its win went on record by another. */
    private boolean isStrayCopy(NoticeFields notice, @Nullable CampaignBook book) {
        return book != null && wasTakenInTime(notice) && known.get(notice) != null;
    }

    /** A copy that was held up may have been counted before its bidder's spool brought the win. */
    private void withdrawRefusal(NoticeFields notice, CampaignBook book) {
        long day = recentRefusals.remove(notice);
        if (day == RecentRefusals.UNKNOWN) {
            return;
        }
        book.beforeChange();
        book.refusedNotices = Math.max(0, book.refusedNotices - 1);
        refusalsByUtcDay.computeIfPresent(day, (_, counts) -> {
            counts.computeIfPresent(
                    countedUnder(notice, counts.containsKey(notice.exchange())),
                    (_, count) -> count > 1 ? count - 1 : null);
            return counts.isEmpty() ? null : counts;
        });
    }

    private String countedUnder(NoticeFields notice, Day day) {
        return countedUnder(notice, day.totals.size() < MOST_EXCHANGES || day.totals.has(notice.exchange()));
    }

    /** The name to count a bid's notice under, given whether its day's figures have room for its exchange. */
    private String countedUnder(NoticeFields notice, boolean fits) {
        return fits || timeline.format() < Format.BOUNDED_EXCHANGES ? notice.exchange() : OTHER_EXCHANGES;
    }

    private SortedMap<String, Long> refusalsOn(long utcDay) {
        return refusalsByUtcDay.computeIfAbsent(utcDay, _ -> new TreeMap<>());
    }
}
