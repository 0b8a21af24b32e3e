package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Notice;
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
    private final NavigableMap<Long, SortedMap<String, Long>> refusalsByUtcDay = new TreeMap<>();
    private final Timeline timeline;
    private final Charges charges;
    private final Claimants claimants;
    private long wins;
    private Totals writtenOff = Totals.NONE;

    Outcomes(Timeline timeline, Charges charges, Claimants claimants) {
        this.timeline = timeline;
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
    boolean needsFinding(Notice notice) {
        return notice.bid().stampMillis() < timeline.oldestStampMillis()
                && isOwedRecord(notice)
                && recent.get(notice.bid()) == null;
    }

    boolean isMereRepeat(Notice notice) {
        Bid bid = notice.bid();
        return notice.kind() != Notice.Kind.FINAL_LOSS
                && bid.stampMillis() >= timeline.oldestStampMillis()
                && won.contains(bid)
                && correctable.get(bid) == null
                && recent.get(bid) == null;
    }

    boolean isSettled(Bid bid) {
        RecordedWin win = recent.get(bid);
        boolean keeps = timeline.format() >= Format.KEPT_FOR_CORRECTIONS;
        if (win != null) {
            return keeps ? !win.isCorrectable() : !win.isWrittenOffAsLate();
        }
        return won.contains(bid)
                && (!keeps || (bid.stampMillis() >= timeline.oldestStampMillis() && correctable.get(bid) == null));
    }

    /** Records a notice for a campaign, which is null if these books never had it. It has a finding if it needs one. */
    Receipt record(Notice notice, @Nullable CampaignBook book, @Nullable Finding finding, Consumer<WinRow> winLog) {
        Bid bid = notice.bid();
        if (notice.kind() == Notice.Kind.FINAL_LOSS) {
            // Past the horizon, nothing tells whether the bid has won.
            if (book != null && bid.stampMillis() >= timeline.oldestStampMillis()) {
                recordLoss(notice);
            }
            return Receipt.SAVED;
        }
        boolean pastHorizon = bid.stampMillis() < timeline.oldestStampMillis();
        Day day = book == null ? null : dayOf(bid, book);
        if (book == null || ((pastHorizon || day == null) && !isOwedRecord(notice))) {
            refuse(bid, book);
            return Receipt.GONE;
        }
        if (!pastHorizon && won.add(bid)) {
            recordWin(notice, book, day, true, winLog);
            return Receipt.SAVED;
        }
        RecordedWin before = recent.get(bid);
        if (before == null && finding != null) {
            before = finding.recorded();
            if (before == null) {
                recordWin(notice, book, day, finding.certain(), winLog);
            }
        } else if (before == null && timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            before = correctable.get(bid);
        } else if (before == null
                && notice.kind().corrects(Notice.Kind.UNPRICED_WIN)
                && correctable.unpriced.remove(bid)) {
            before = CorrectableWins.withoutPrice(bid);
        }
        if (before != null && before.isCorrectable()) {
            correct(before, notice, book, winLog);
        }
        return Receipt.SAVED;
    }

    /** Forgets the losses that no win in time can follow, and the wins that are past the horizon. */
    void forgetOld() {
        lost.dropBefore(claimants.oldestStampMillis());
        correctable.forgetBefore(timeline.oldestStampMillis(), claimants.oldestStampMillis());
        recent.forgetBefore(timeline.oldestStampMillis());
        won.dropBefore(timeline.oldestStampMillis());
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
    }

    void read(WireReader in) {
        wins = in.amount();
        for (int left = in.index(); left > 0; left--) {
            refusalsOn(in.amount()).put(in.text(), in.amount());
        }
        if (in.more()) {
            writtenOff = Totals.read(in);
        }
    }

    /** Whether a bidder took the win before the horizon, as far as it knew, and has kept it since. */
    private boolean isOwedRecord(Notice notice) {
        Custody custody = notice.custody();
        long ageMillis =
                custody.takenStampMillis() - Terms.PERMIT_MILLIS - notice.bid().stampMillis();
        return custody.forwarded()
                && notice.kind() != Notice.Kind.FINAL_LOSS
                && ageMillis <= timeline.settings().horizonMillis();
    }

    /** The bid's day, if that is open. Books that were restored since the bid may never have had it. */
    private @Nullable Day dayOf(Bid bid, CampaignBook book) {
        if (book.day(bid.day()) == null
                && timeline.format() >= Format.DAYS_SINCE_BACKUP
                && bid.stampMillis() >= timeline.oldestStampMillis()
                && timeline.epochs.mayHaveMissedDayOf(bid)) {
            book.beforeChange();
            return book.days.openMissed(bid.day(), book.zone(), timeline);
        }
        return openDay(book, bid.day());
    }

    private @Nullable Day openDay(CampaignBook book, int epochDay) {
        Day day = book.day(epochDay);
        return day == null || day.isFinal(timeline.oldestStampMillis()) ? null : day;
    }

    private void recordLoss(Notice notice) {
        LedgerAccount account = charges.accountHolding(notice);
        if (account != null && !won.contains(notice.bid()) && lost.add(notice.bid())) {
            charges.resolve(account, notice.bid(), 0);
            timeline.sources.lost(notice.bid().source(), notice.bid().stampMillis());
        }
    }

    /** A final day can't change, so its win is written off today. Nor is one charged that may have been before. */
    private void recordWin(
            Notice notice, CampaignBook book, @Nullable Day ofBid, boolean surelyNew, Consumer<WinRow> winLog) {
        Bid bid = notice.bid();
        Day day = ofBid == null ? book.today() : ofBid;
        timeline.sources.won(bid.source());
        book.beforeChange();
        RecordedWin win = ofBid != null && surelyNew
                ? charges.charge(notice, charges.isInTime(notice) && lost.contains(bid), book, day)
                : RecordedWin.of(notice, day.epochDay(), 0, Timing.AFTER_WINDOW);
        boolean pastHorizon = bid.stampMillis() < timeline.oldestStampMillis();
        if (timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            if (pastHorizon || win.isCorrectable()) {
                remember(bid, win, win.timing() == Timing.IN_WINDOW);
            }
        } else if (timeline.format() >= Format.RECORDS && (pastHorizon || win.isCorrectable())) {
            boolean chargedAsReserved = win.chargedNanoUsd() == bid.reservedNanoUsd() && win.aboveBidNanoUsd() == 0;
            if (!pastHorizon && win.unpriced() && chargedAsReserved) {
                correctable.unpriced.add(bid);
            } else {
                recent.put(bid, win, pastHorizon);
            }
        }
        log(new WinRow(book.terms.id(), notice.in(Custody.NONE), win, null, timeline.ledgerMillis()), day, winLog);
    }

    private void correct(RecordedWin before, Notice notice, CampaignBook book, Consumer<WinRow> winLog) {
        Day day = openDay(book, before.day());
        // A repeat that names another campaign, exchange or amount than the first must not take back what isn't there.
        if (day == null || !day.totals.get(countedUnder(notice.bid(), day)).includes(before.totals())) {
            return;
        }
        Bid bid = notice.bid();
        book.beforeChange();
        boolean pastHorizon = bid.stampMillis() < timeline.oldestStampMillis();
        RecordedWin after;
        if (timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            // An unpriced win has all its money in its charge.
            boolean keeps = correctable.keeping.contains(bid) || before.equals(CorrectableWins.withoutPrice(bid));
            Charges.Corrected corrected = charges.correct(before, keeps, notice, lost.contains(bid), book, day);
            after = corrected.win();
            if (!after.equals(before)) {
                remember(bid, after, corrected.keeps());
            }
        } else {
            after = charges.correctUnkept(before, notice, lost.contains(bid), book, day);
            if (after.equals(before)) {
                return;
            }
            if (pastHorizon || after.isCorrectable()) {
                recent.put(bid, after, pastHorizon);
            } else {
                recent.remove(bid);
            }
        }
        if (!after.totals().equals(before.totals())) {
            var asRecorded = new Notice(after.basis(), bid, after.costNanoUsd(), notice.timeMillis());
            log(new WinRow(book.terms.id(), asRecorded, after, before, timeline.ledgerMillis()), day, winLog);
        }
    }

    private void remember(Bid bid, RecordedWin win, boolean keeps) {
        if (bid.stampMillis() < timeline.oldestStampMillis()) {
            recent.put(bid, win, true);
        } else {
            recent.remove(bid);
        }
        correctable.put(bid, win, keeps);
    }

    private void log(WinRow row, Day day, Consumer<WinRow> winLog) {
        day.count(countedUnder(row.bid(), day), row);
        wins++;
        if (row.writtenOffNanoUsd() > 0 && timeline.format() >= Format.RECORDS) {
            writtenOff = writtenOff.plus(row.totals().newWriteOffs());
        }
        winLog.accept(row);
    }

    private void refuse(Bid bid, @Nullable CampaignBook book) {
        if (book != null) {
            book.beforeChange();
            book.refusedNotices++;
        }
        long today = timeline.wallMillis() / DAY_MILLIS;
        SortedMap<String, Long> refusals = refusalsOn(today);
        refusals.merge(
                countedUnder(bid, refusals.size() < MOST_EXCHANGES || refusals.containsKey(bid.exchange())),
                1L,
                Long::sum);
        if (timeline.format() < Format.RECORDS) {
            refusalsByUtcDay.headMap(today - timeline.settings().historyDays()).clear();
        } else if (refusalsByUtcDay.size() > timeline.settings().historyDays() + 1) {
            // By count and not by date, which a wrong clock could move past all of them.
            refusalsByUtcDay.pollFirstEntry();
        }
    }

    private String countedUnder(Bid bid, Day day) {
        return countedUnder(bid, day.totals.size() < MOST_EXCHANGES || day.totals.has(bid.exchange()));
    }

    /** The name to count a bid's notice under, given whether its day's figures have room for its exchange. */
    private String countedUnder(Bid bid, boolean fits) {
        return fits || timeline.format() < Format.BOUNDED_EXCHANGES ? bid.exchange() : OTHER_EXCHANGES;
    }

    private SortedMap<String, Long> refusalsOn(long utcDay) {
        return refusalsByUtcDay.computeIfAbsent(utcDay, _ -> new TreeMap<>());
    }
}
