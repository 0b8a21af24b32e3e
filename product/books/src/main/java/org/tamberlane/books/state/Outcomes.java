package org.tamberlane.books.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.history.History;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Tells what each notice is: a loss, a first win, a further notice of one, or one to refuse. */
final class Outcomes {
    /** A bidder spools a win after 7 s, so one that comes from memory was taken lately, however old its stamp is. */
    private static final long LONGEST_IN_MEMORY_MILLIS = 10_000;

    final BidSet won = new BidSet();
    final BidSet lost = BidSet.ofRuns();

    final CorrectableWins correctable = new CorrectableWins();
    final RecentWins recent = new RecentWins();
    final KnownWins known;
    final LossTrust trust;
    final PastHorizons horizons = new PastHorizons();
    final WinTotals totals;
    final CountedEvents events;
    final RefusedNotices refused;
    final RestoreWriteOffs restoreWriteOffs;
    final FinalDayPayments payments;
    private final Corrections corrections;
    private final FirstWins firstWins;
    private final UnarchivedWins unarchived;
    private final RefusedBills refusedBills;
    private final FinalDays finalDays;
    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final Charges charges;
    private final Claimants claimants;

    Outcomes(Timeline timeline, History history, CampaignTable campaigns, Charges charges, Claimants claimants) {
        this.timeline = timeline;
        this.trust = new LossTrust(timeline);
        this.known = new KnownWins(timeline, history, won, correctable, recent);
        this.refusedBills = new RefusedBills(timeline, known);
        this.campaigns = campaigns;
        this.charges = charges;
        this.claimants = claimants;
        finalDays = new FinalDays(timeline, history);
        totals = new WinTotals(timeline);
        events = new CountedEvents(timeline, campaigns, totals);
        refused = new RefusedNotices(timeline, known, totals);
        payments = new FinalDayPayments(timeline, campaigns, known, finalDays, totals);
        corrections = new Corrections(timeline, known, lost, charges, finalDays, payments, totals);
        restoreWriteOffs = new RestoreWriteOffs(timeline, history, campaigns, known, totals);
        firstWins = new FirstWins(timeline, known, lost, trust, charges, refusedBills, finalDays, payments, totals);
        unarchived = new UnarchivedWins(timeline, won, lost, correctable, recent, charges, totals);
    }

    /** Whether an older format could take this notice only with a finding. No leader makes one, so it waits for the upgrade. */
    boolean needsFinding(NoticeFields notice) {
        return notice.stampMillis() < timeline.oldestStampMillis()
                && timeline.format() < Format.UNVERIFIED_WINS
                && isOwedRecord(notice)
                && (winsLast()
                        ? !known.isCompleteFor(notice) && known.get(notice) == null
                        : recent.get(notice) == null);
    }

    boolean isMereRepeat(NoticeFields notice) {
        return notice.isWin()
                && notice.stampMillis() >= timeline.oldestStampMillis()
                && (winsLast() ? isSettled(notice) : unarchived.isMereRepeat(notice));
    }

    boolean isSettled(NoticeFields notice) {
        if (!winsLast()) {
            return unarchived.isSettled(notice);
        }
        WinState state = known.get(notice);
        return state != null && state.isSettled();
    }

    /** Records a notice. It has a finding if it needs one. */
    Receipt record(NoticeFields notice, @Nullable Finding finding, WinSink winLog) {
        if (notice.isEvent()) {
            return events.record(notice, winLog);
        }
        timeline.restoreWait.learnWindowOf(notice, campaigns);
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
        // A backup can't have known to keep a day open for the long bids that came after it.
        boolean dayIsOver =
                day == null && !(Windows.isLong(notice.generation()) && timeline.restoreWait.hasReleased(notice));
        boolean tooOld = pastHorizon || dayIsOver || timeline.restoreWait.isPastHorizon(notice);
        boolean isRefused = tooOld && !isOwedRecord(notice) && !(book != null && isRepeat(notice));
        if (book != null && campaigns.groups.defersWins() && defers(notice, book, day, isRefused)) {
            return Receipt.DEFERRED;
        }
        if (book == null || isRefused) {
            refused.add(
                    notice,
                    book,
                    book != null && wasTakenInTime(notice, notice.takenStampMillis()) && known.get(notice) != null);
            if (book != null) {
                refusedBills.add(notice, book, day);
            }
            return book != null && timeline.format() >= Format.REFUSED_WINS ? Receipt.GONE : Receipt.REFUSED;
        }
        if (notice.isForwarded()) {
            refused.withdrawArrival(notice, book);
        }
        if (refusedBills.concerns(notice)) {
            refused.withdraw(notice, book);
        }
        if (!winsLast()) {
            unarchived.record(notice, finding, book, day, winLog);
        } else if (!pastHorizon && won.add(notice)) {
            firstWins.record(notice, book, day, true, winLog);
        } else {
            recordFurther(notice, finding, book, day, winLog);
        }
        return Receipt.SAVED;
    }

    /** Whether the notice has joined the {@link DeferredWins}, as it would add to a bill that the other shards don't allow for. */
    private boolean defers(NoticeFields notice, CampaignBook book, @Nullable Day ofBid, boolean isRefused) {
        Day line = ofBid == null ? book.today() : ofBid;
        boolean finalDayMayPay = ofBid == null && finalDayMayPay(notice, book, line, isRefused);
        long counted = DeferredWins.countedNanoUsd(notice);
        if (book.membership.sharesCover(line.epochDay(), counted)
                && (!finalDayMayPay || book.membership.sharesCover(notice.day(), counted))) {
            return false;
        }
        long unheld = unheldNanoUsd(notice, ofBid, isRefused);
        List<Integer> days = finalDayMayPay ? List.of(line.epochDay(), notice.day()) : List.of(line.epochDay());
        return unheld > 0
                && campaigns
                        .groups
                        .deferred()
                        .defer(notice, book, days, Math.min(unheld, RecordedWin.grossNanoUsd(notice)));
    }

    /** Whether the campaign's own budgets let a notice count against its final day. */
    private boolean finalDayMayPay(NoticeFields notice, CampaignBook book, Day line, boolean isRefused) {
        if (isRefused) {
            return timeline.format() >= Format.DEFERRED_REFUSALS
                    && refusedBills.isNews(notice)
                    && book.budget.hasOwnUnspent(notice.day(), RecordedWin.priceNanoUsd(notice));
        }
        long nanoUsd = Math.min(unheldNanoUsd(notice, null, false), RecordedWin.grossNanoUsd(notice));
        return finalDays.ownBudgetsCover(book, notice.day(), line, nanoUsd);
    }

    /** What a notice adds to the bill that no held money pays for. */
    private long unheldNanoUsd(NoticeFields notice, @Nullable Day ofBid, boolean isRefused) {
        if (isRefused) {
            return refusedBills.isNews(notice) ? DeferredWins.countedNanoUsd(notice) : 0;
        }
        WinState state = known.get(notice);
        if (state != null) {
            return corrections.unheldNanoUsd(notice, state, ofBid);
        }
        boolean isHeld = ofBid != null && !lost.contains(notice) && charges.accountHolding(notice) != Arena.NONE;
        return isHeld ? 0 : DeferredWins.countedNanoUsd(notice);
    }

    /** Takes a notice that is a repeat, or past the horizon. */
    private void recordFurther(
            NoticeFields notice, @Nullable Finding finding, CampaignBook book, @Nullable Day ofBid, WinSink winLog) {
        WinState state = known.get(notice);
        if (state == null && finding != null && finding.recorded() != null) {
            state = known.fromOlderFormat(finding.recorded(), notice);
        }
        if (state != null) {
            corrections.apply(notice, state, book, winLog);
        } else if (finding == null && !known.isCompleteFor(notice)) {
            firstWins.listUnverified(notice, book, ofBid, winLog);
        } else {
            firstWins.record(notice, book, ofBid, finding == null || finding.certain(), winLog);
        }
    }

    void forgetOwedOfFinalDays() {
        timeline.restoreWait.owed.forget(
                (campaign, epochDay) -> campaigns.all().get(campaign).changeableDay(epochDay) == null);
    }

    /** Forgets the losses that are past the horizon and all claims, and moves out the wins that are past the horizon. */
    void forgetOld() {
        events.forgetOld();
        recent.forgetBefore(timeline.oldestStampMillis());
        if (winsLast()) {
            horizons.note(timeline.settings(), timeline.bidStampMillis());
            lost.dropBefore(Math.min(timeline.oldestStampMillis(), claimants.oldestStampMillis()));
            lost.compressBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
            trust.doubted.dropBefore(timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS);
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

    void write(WireWriter out) {
        refused.write(out.number(totals.rows));
        totals.writtenOff.write(out);
        refused.recent.write(out);
        totals.writtenOff.writeRestore(out);
    }

    void read(WireReader in) {
        totals.rows = in.amount();
        refused.read(in);
        if (in.more()) {
            totals.writtenOff = Totals.read(in);
        }
        if (in.more()) {
            refused.recent.read(in);
        }
        totals.writtenOff = totals.writtenOff.readRestore(in);
    }

    private boolean winsLast() {
        return timeline.format() >= Format.LASTING_WINS;
    }

    /** Whether its win is on record, so that its age does not matter. */
    private boolean isRepeat(NoticeFields notice) {
        return timeline.format() >= Format.REFUSED_WINS && known.get(notice) != null;
    }

    /** Whether a bidder took the win before the horizon, as far as it knew, and has kept it since, on disk or in memory. */
    private boolean isOwedRecord(NoticeFields notice) {
        boolean isDated =
                notice.isForwarded() || (notice.takenStampMillis() > 0 && timeline.format() >= Format.TAKEN_IN_TIME);
        long stampMillis = notice.isForwarded()
                ? notice.takenStampMillis()
                : Math.max(notice.takenStampMillis(), timeline.ledgerMillis() - LONGEST_IN_MEMORY_MILLIS);
        return isDated && notice.kind() != Notice.Kind.FINAL_LOSS && wasTakenInTime(notice, stampMillis);
    }

    /** Whether a win that was taken under this stamp came before its horizon. */
    private boolean wasTakenInTime(NoticeFields notice, long takenStampMillis) {
        long takenMillis = takenStampMillis - Terms.PERMIT_MILLIS;
        long ageMillis = timeline.restoreWait.agedUntilMillis(notice, takenMillis) - notice.stampMillis();
        long madeMillis = timeline.format() >= Format.LONG_BIDS_KEEP_WINDOW
                ? Windows.permitStampMillis(notice.generation(), notice.stampMillis())
                : notice.stampMillis();
        long horizonMillis = winsLast()
                ? horizons.longestSince(madeMillis, timeline.settings())
                : timeline.settings().horizonMillis();
        return ageMillis <= horizonMillis;
    }

    /** The bid's day, if that is open. Books that were restored since the bid may never have had it. */
    private @Nullable Day dayOf(NoticeFields notice, CampaignBook book) {
        if (book.day(notice.day()) == null
                && timeline.format() >= Format.DAYS_SINCE_BACKUP
                && (notice.stampMillis() >= timeline.oldestStampMillis()
                        || timeline.revision >= Format.SKIPPED_BUDGETS_REVISION)
                && timeline.epochs.mayHaveMissedDayOf(
                        notice, timeline.format() >= Format.RESTORE_WAITS ? timeline.wallMillis() : 0)) {
            book.beforeChange();
            return book.days.openMissed(notice.day(), book.zone(), timeline);
        }
        return book.changeableDay(notice.day());
    }

    private void recordLoss(NoticeFields notice) {
        int account = charges.accountHolding(notice);
        if (account != Arena.NONE && trust.doubts(notice.source())) {
            trust.doubted.add(notice);
        } else if (account != Arena.NONE && !won.contains(notice) && lost.add(notice)) {
            charges.resolveLoss(account, notice);
            timeline.sources.lost(notice);
        } else if (timeline.restoreWait.awaits(notice) && !won.contains(notice)) {
            lost.add(notice);
        }
    }
}
