package org.tamberlane.simulator.check;

import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.Stated;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.simulator.check.Tally.Figure;

/** Holds each receipt and each row of the win log to the rulings on notices, throwing a {@link Violation}. */
final class WinChecks {
    /** What a stamp is ahead of its bid, and what the steps of ledger time may be off. */
    static final long HORIZON_MARGIN_MILLIS = 4_000;

    /** The books look once a minute. */
    private static final long PAYMENT_MILLIS = 65_000;

    /** Each shard judges a source's losses by itself. */
    private record Source(int shard, int id) {
        Source(Bid bid) {
            this(bid.shard(), bid.source());
        }
    }

    private final SentBids bids;
    private final TakenWins taken;
    private final Tally tally;
    private final long horizonMillis;
    private final Map<Source, Integer> winsBySource = new HashMap<>();
    private final Map<Source, Integer> winsAfterLossBySource = new HashMap<>();
    /** The evidence against a source starts with its first win after a loss. */
    private final Map<Source, Integer> winsInEvidenceBySource = new HashMap<>();

    private final Set<Source> everDoubted = new HashSet<>();

    /** For each written-off win that its final day could pay, the ledger time since which today has had room for it. */
    private final Map<SentBid, Long> roomSinceMillis = new LinkedHashMap<>();

    WinChecks(SentBids bids, TakenWins taken, Tally tally, long horizonMillis) {
        this.bids = bids;
        this.taken = taken;
        this.tally = tally;
        this.horizonMillis = horizonMillis;
    }

    /** Takes a committed batch, and those of its entry's rows that it wrote. */
    void settled(List<Notice> notices, List<Receipt> receipts, Deque<WinRow> rows) {
        for (int i = 0; i < notices.size(); i++) {
            Notice notice = notices.get(i);
            SentBid sent = bids.get(notice.bid());
            if (notice.kind() == Notice.Kind.FINAL_LOSS) {
                lost(sent);
            } else if (receipts.get(i) == Receipt.GONE) {
                refused(sent, notice);
                if (taken.isSuperseded(sent, notice)) {
                    sent.updateRisk();
                    continue;
                }
                taken.refused(sent, notice);
            } else {
                saved(sent, notice, rows);
            }
            if (notice.kind() != Notice.Kind.FINAL_LOSS) {
                taken.committed(sent, notice);
            }
            sent.updateRisk();
        }
    }

    /** Takes the rows of a step of ledger time, which charge final days' wins that were written off. */
    void stepped(Deque<WinRow> rows, Books books, long nowMillis) {
        while (!rows.isEmpty() && paysWriteOff(rows.getFirst())) {
            WinRow row = rows.remove();
            SentBid sent = bids.get(row.bid());
            RecordedWin before = Objects.requireNonNull(row.corrected());
            int today = sent.campaign.book(books).today().epochDay();
            if (sent.recorded == null
                    || !sent.recorded.totals().equals(before.totals())
                    || row.recorded().day() < before.day()
                    || row.recorded().day() > today) {
                throw new Violation("the win of %s was corrected from %s to %s", sent.bid.id(), sent.recorded, row);
            }
            sent.campaign.open(row.recorded().day(), nowMillis);
            book(sent, row);
            if (row.recorded().day() == before.day()) {
                // Its own line is relieved, and so not only the total budget.
                sent.campaign.day(before.day()).lateWriteOffsNanoUsd -= row.chargedNanoUsd() - row.feesNanoUsd();
                sent.campaign.repaidNanoUsd -= row.chargedNanoUsd() - row.feesNanoUsd();
            }
        }
    }

    private static boolean paysWriteOff(WinRow row) {
        RecordedWin before = row.corrected();
        return before != null
                && before.day() != row.bid().day()
                && row.chargedNanoUsd() > 0
                && row.recorded()
                        .equals(before.chargedInFull().on(row.recorded().day()));
    }

    /** Call once the campaigns' figures are up to date. No win may stay written off while its final day and today have the money. */
    void checkUnpaid(int shard, Books books) {
        Timeline timeline = books.state().timeline();
        roomSinceMillis.keySet().removeIf(sent -> unpaidNanoUsd(sent) == 0);
        roomSinceMillis.replaceAll((sent, sinceMillis) -> {
            if (sent.bid.shard() != shard) {
                return sinceMillis;
            }
            CampaignModel.DayModel today =
                    sent.campaign.day(sent.campaign.book(books).today().epochDay());
            if (timeline.doubtsDate() || sent.campaign.surelyFreeNanoUsd(today) < unpaidNanoUsd(sent)) {
                return Long.MAX_VALUE;
            }
            if (timeline.ledgerMillis() - sinceMillis > PAYMENT_MILLIS) {
                throw new Violation(
                        "the win of %s stays written off, though its final day and today have room", sent.bid.id());
            }
            return Math.min(sinceMillis, timeline.ledgerMillis());
        });
    }

    private static long unpaidNanoUsd(SentBid sent) {
        RecordedWin win = Objects.requireNonNull(sent.recorded);
        long nanoUsd = uncoveredNanoUsd(win) == 0
                ? 0
                : sent.withFees(win.priceNanoUsd(), win.basis(), win.costNanoUsd()) - win.chargedNanoUsd();
        return nanoUsd <= sent.day.leftAtEndNanoUsd() ? nanoUsd : 0;
    }

    /** Takes a batch that got no receipts, and so will be sent again. Some of its wins may have been recorded. */
    void leftUnanswered(List<Notice> notices, Deque<WinRow> rows) {
        for (Notice notice : notices) {
            if (!rows.isEmpty() && isWrittenBy(rows.getFirst(), notice)) {
                SentBid sent = bids.get(notice.bid());
                saved(sent, notice, rows);
                sent.updateRisk();
            }
        }
    }

    /** A batch may stop before this notice, and a later batch of the entry may record the same bid from another. */
    private static boolean isWrittenBy(WinRow row, Notice notice) {
        return row.bid().equals(notice.bid())
                && row.notice().timeMillis() == notice.timeMillis()
                && (row.isCorrection() || row.notice().kind() == notice.kind());
    }

    /** Once 20 of a source's wins, and over 1%, have followed losses, its losses must free nothing. Later they may again. */
    private void lost(SentBid sent) {
        int wins = winsBySource.getOrDefault(new Source(sent.bid), 0);
        int afterLoss = winsAfterLossBySource.getOrDefault(new Source(sent.bid), 0);
        if (afterLoss < 20 || 100 * afterLoss <= wins || wins >= 10_000) {
            tally.add(Figure.FINAL_LOSSES, sent.lost ? 0 : 1);
            sent.lost = true;
            sent.lostInWindow |= sent.isInWindow() && !everDoubted.contains(new Source(sent.bid));
        }
    }

    private void weigh(Source source, boolean isAfterLoss) {
        winsBySource.merge(source, 1, Integer::sum);
        int afterLoss = winsAfterLossBySource.merge(source, isAfterLoss ? 1 : 0, Integer::sum);
        int wins = winsInEvidenceBySource.merge(source, afterLoss > 0 ? 1 : 0, Integer::sum);
        if (afterLoss >= 20 && 100 * afterLoss > wins) {
            everDoubted.add(source);
        }
    }

    private void refused(SentBid sent, Notice notice) {
        if (isSurelyBeforeHorizon(sent)) {
            throw new Violation("the win of %s was refused %d ms after its bid", sent.bid.id(), sent.ageMillis());
        }
        if (sent.recorded != null) {
            throw new Violation("the win of %s was refused, though it is on record", sent.bid.id());
        }
        long most = notice.kind() == Notice.Kind.UNPRICED_WIN ? Long.MAX_VALUE : notice.costNanoUsd();
        long price = Math.min(most, sent.bid.mediaNanoUsd());
        billRefused(sent, sent.refused ? Math.min(price, sent.refusedNanoUsd) : price);
        sent.campaign.refusedWins += sent.refused ? 0 : 1;
        sent.refused = true;
        tally.add(Figure.WINS_REFUSED, 1);
    }

    /** The exchange bills a refused win too, so grants must leave room for it. */
    private static void billRefused(SentBid sent, long nanoUsd) {
        sent.day.lateWriteOffsNanoUsd += nanoUsd - sent.refusedNanoUsd;
        sent.refusedNanoUsd = nanoUsd;
    }

    private void saved(SentBid sent, Notice notice, Deque<WinRow> rows) {
        WinRow row = rows.peek();
        boolean itsRow = row != null && row.bid().equals(sent.bid);
        RecordedWin before = sent.recorded;
        if (before == null) {
            if (row == null || !itsRow) {
                throw new Violation("the win of %s was acknowledged, but is not in the win log", sent.bid.id());
            }
            checkFirst(sent, notice, row);
            book(sent, rows.remove());
            return;
        }
        tally.add(Figure.REPEATED_WINS, 1);
        boolean prices = saysMore(notice.kind(), notice.costNanoUsd(), before);
        // A later notice of the same bid may have written the row, and is then checked against it in its turn.
        while ((row = rows.peek()) != null && row.bid().equals(sent.bid)) {
            checkCorrection(sent, Objects.requireNonNull(sent.recorded), row);
            book(sent, rows.remove());
        }
        if (prices) {
            checkPriced(sent, notice);
        }
    }

    private void checkFirst(SentBid sent, Notice notice, WinRow row) {
        long price = sent.grossNanoUsd(notice.kind(), notice.costNanoUsd());
        long charged = row.chargedNanoUsd();
        boolean allowed = switch (row.timing()) {
            case IN_WINDOW -> !(sent.lostInWindow && isSurelyBeforeHorizon(sent)) && charged == price;
            case AFTER_LOSS -> sent.lost && (charged == price || charged == 0);
            case AFTER_RESTORE, UNVERIFIED -> false;
            case AFTER_WINDOW -> !sent.isInWindow() && (charged == price || charged == 0);
        };
        boolean onItsDay = row.day().toEpochDay() == sent.bid.day();
        if (!allowed
                || row.isCorrection()
                || row.costNanoUsd() != notice.costNanoUsd()
                || row.recorded().basis() != notice.kind()
                || (!onItsDay && isSurelyBeforeHorizon(sent))) {
            throw new Violation(
                    "a win %d ms after its bid (lost first: %b) was booked as %s on %s, charging %d of %d",
                    sent.ageMillis(), sent.lost, row.timing(), row.day(), charged, price);
        }
        if (charged < price && isSurelyBeforeHorizon(sent) && sent.campaign.surelyFreeNanoUsd(sent.day) >= price) {
            throw new Violation("the late win of %s was written off, though free money covered it", sent.bid.id());
        }
        if (!onItsDay && charged < price) {
            checkFinalDayLacked(sent, row, price);
        }
        tally.add(Figure.WINS, 1);
        weigh(new Source(sent.bid), row.timing() == WinRow.Timing.AFTER_LOSS);
        tally.add(Figure.WINS_AFTER_LOSS, row.timing() == WinRow.Timing.AFTER_LOSS ? 1 : 0);
        tally.add(Figure.WINS_AFTER_WINDOW, row.timing() == WinRow.Timing.AFTER_WINDOW ? 1 : 0);
        tally.add(Figure.WINS_PAST_HORIZON, sent.horizonAgeMillis() > horizonMillis + HORIZON_MARGIN_MILLIS ? 1 : 0);
    }

    /** A further row may give a win the cost that a more detailed notice named, or charge one that was written off. */
    private void checkCorrection(SentBid sent, RecordedWin before, WinRow row) {
        if (!row.isCorrection()) {
            throw new Violation("the win of %s is in the win log twice", sent.bid.id());
        }
        long cost = before.costNanoUsd() + row.costNanoUsd();
        long charged = before.chargedNanoUsd() + row.chargedNanoUsd();
        long price = sent.grossNanoUsd(row.recorded().basis(), cost);
        Notice.Kind basis = row.recorded().basis();
        Predicate<Notice> namesCost = win -> win.kind() == basis && win.costNanoUsd() == cost;
        boolean reprices = (saysMore(basis, cost, before) && sent.wins.stream().anyMatch(namesCost))
                || (before.mayBeRepriced()
                        && (sent.statesZero(basis, cost) || sent.joinedWins().anyMatch(namesCost)));
        // All that a late notice adds may be written off, and what had been may stay so.
        boolean mayFallShort = before.timing() != WinRow.Timing.IN_WINDOW || !sent.isInWindow();
        boolean fallsShort = charged < price && charged == before.chargedNanoUsd();
        // Once its own day is final, a later one shows the difference.
        boolean onItsDay = row.recorded().day() == sent.bid.day();
        boolean chargedRightly =
                onItsDay ? charged == price || (mayFallShort && fallsShort) : charged == price || fallsShort;
        if ((cost != before.costNanoUsd() && !reprices)
                || !chargedRightly
                || (row.recorded().day() != before.day() && isSurelyBeforeHorizon(sent))
                || cost - row.recorded().aboveBidNanoUsd() != sent.priceNanoUsd(basis, cost)
                || cost != row.recorded().costNanoUsd()
                || charged != row.recorded().chargedNanoUsd()) {
            throw new Violation("the win of %s was corrected from %s to %s", sent.bid.id(), before, row.recorded());
        }
        if (onItsDay && fallsShort && sent.isChargedInFull() && sent.campaign.surelyFreeNanoUsd(sent.day) >= price) {
            throw new Violation("the late price of %s was written off, though free money covered it", sent.bid.id());
        }
        if (!onItsDay && fallsShort && cost != before.costNanoUsd()) {
            checkFinalDayLacked(sent, row, price - charged);
        }
        tally.add(Figure.CORRECTIONS, 1);
    }

    private static void checkFinalDayLacked(SentBid sent, WinRow row, long nanoUsd) {
        CampaignModel.DayModel line = sent.campaign.day(row.day().toEpochDay());
        if (nanoUsd <= sent.day.leftAtEndNanoUsd() && nanoUsd <= sent.campaign.surelyFreeNanoUsd(line)) {
            throw new Violation("the win of %s was written off, though its final day had left enough", sent.bid.id());
        }
    }

    /** A notice that confirms the cost writes no row, yet from then on only one that says more may change it. */
    private static void checkPriced(SentBid sent, Notice notice) {
        RecordedWin win = Objects.requireNonNull(sent.recorded);
        boolean staysZero = notice.kind() != Notice.Kind.WIN && sent.statesZero(win.basis(), win.costNanoUsd());
        if (staysZero || !saysMore(notice.kind(), notice.costNanoUsd(), win)) {
            return;
        }
        if (win.costNanoUsd() != notice.costNanoUsd()) {
            throw new Violation("a readable price or multiplier did not correct the win of %s", sent.bid.id());
        }
        sent.recorded = new RecordedWin(
                win.day(),
                win.costNanoUsd(),
                win.chargedNanoUsd(),
                win.aboveBidNanoUsd(),
                win.timing(),
                notice.kind(),
                Stated.NOTHING,
                win.fees());
    }

    private static boolean saysMore(Notice.Kind kind, long costNanoUsd, RecordedWin win) {
        boolean replacesZero = win.lacksMultiplier() && win.costNanoUsd() == 0 && kind == win.basis();
        boolean lowersDoubt = win.unpriced() && kind == win.basis() && costNanoUsd < win.costNanoUsd();
        return replacesZero || lowersDoubt || detail(kind) > detail(win.basis());
    }

    /** How much a kind of notice says of a win's cost. */
    private static int detail(Notice.Kind kind) {
        return List.of(Notice.Kind.UNPRICED_WIN, Notice.Kind.WIN_WITHOUT_MULTIPLIER, Notice.Kind.WIN)
                .indexOf(kind);
    }

    private void book(SentBid sent, WinRow row) {
        CampaignModel.DayModel day = sent.campaign.day(row.day().toEpochDay());
        if (day.wasFinal || !row.campaign().equals(sent.campaign.id)) {
            throw new Violation("the win of %s went to a final day, or to another campaign: %s", sent.bid.id(), row);
        }
        checkFees(sent, row.recorded());
        billRefused(sent, 0);
        sent.campaign.refusedWins -= sent.refused && sent.recorded == null ? 1 : 0;
        sent.recorded = row.recorded();
        long lateNanoUsd = uncoveredNanoUsd(row.recorded()) - uncoveredNanoUsd(row.corrected());
        long doubtedNanoUsd = doubtedNanoUsd(sent, row.recorded()) - doubtedNanoUsd(sent, row.corrected());
        if (row.recorded().day() == sent.bid.day()) {
            sent.campaign.charge(day, row.chargedNanoUsd());
            day.lateWriteOffsNanoUsd += lateNanoUsd + doubtedNanoUsd;
        } else {
            long chargedBefore = day.chargedNanoUsd;
            sent.campaign.chargeFinal(sent.day, day, row.chargedNanoUsd());
            // A correction's doubt takes no more of a later day than that gets back.
            long doubtedOnLine = Math.max(
                    0,
                    row.isCorrection() ? Math.min(doubtedNanoUsd, chargedBefore - day.chargedNanoUsd) : doubtedNanoUsd);
            if (row.recorded().isWrittenOffAsLate() && unpaidNanoUsd(sent) > 0) {
                roomSinceMillis.put(sent, Long.MAX_VALUE);
            }
            day.lateWriteOffsNanoUsd += Math.max(0, lateNanoUsd) + doubtedOnLine;
            sent.campaign.repaidNanoUsd += Math.max(0, -lateNanoUsd) + doubtedOnLine - doubtedNanoUsd;
        }
        day.writtenOffNanoUsd += row.costNanoUsd() - row.chargedNanoUsd() + row.feesNanoUsd();
        day.feesNanoUsd += row.feesNanoUsd();
        day.wins += row.isCorrection() ? 0 : 1;
    }

    /** A win pays fees on just the media that it is charged, and none if it is charged nothing. */
    private static void checkFees(SentBid sent, RecordedWin win) {
        long media = win.chargedNanoUsd() - win.feesNanoUsd();
        if (win.chargedNanoUsd() == 0
                ? media != 0
                : sent.withFees(media, win.basis(), win.costNanoUsd()) != win.chargedNanoUsd()) {
            throw new Violation(
                    "the win of %s pays %d in fees on %d of media", sent.bid.id(), win.feesNanoUsd(), media);
        }
    }

    /** The exchange may bill an unpriced win for its whole bid, so grants must leave room for that too. */
    private static long doubtedNanoUsd(SentBid sent, @Nullable RecordedWin win) {
        return win == null || !win.unpriced()
                ? 0
                : Math.max(
                        0,
                        sent.bid.reservedNanoUsd() - sent.withFees(win.costNanoUsd(), win.basis(), win.costNanoUsd()));
    }

    private static long uncoveredNanoUsd(@Nullable RecordedWin win) {
        return win == null ? 0 : win.costNanoUsd() - win.aboveBidNanoUsd() - win.chargedNanoUsd() + win.feesNanoUsd();
    }

    private boolean isSurelyBeforeHorizon(SentBid sent) {
        return sent.horizonAgeMillis() < horizonMillis - HORIZON_MARGIN_MILLIS;
    }
}
