package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.BidKey;
import org.tamberlane.books.WinSink;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.report.EpochSpan;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.report.Usage;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Definitions;
import org.tamberlane.escrow.message.Message.FetchDefinitions;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.NoticeFields;

/** All of a shard's state. Only {@link #apply} changes it; the rest of the public face is for reading. */
public final class ShardState {
    /** After a restore, ids count on from the wall time at rates that no shard reaches. */
    private static final long LEASE_IDS_PER_SECOND = 64;

    private static final long SEQUENCES_PER_MILLI = 1_000;

    /** Under a clock that is behind, a restore skips at least this many ids, which the lost books may have used. */
    private static final long LOST_LEASES = 1 << 16;

    /** Half of all lease ids. */
    private static final long SKIPPABLE_LEASES = 1L << 40;

    /** A step after an outage is long, and gives the calendar no more work than one of this length. */
    private static final long MOST_CALENDAR_MILLIS = 200;

    private static final long CAMPAIGNS_PER_WALL_TIME = 100;

    final Timeline timeline = new Timeline();
    final History history;
    final CampaignTable campaigns;
    private final CampaignEdits edits;
    final Claimants claimants;
    private final Periods periods;
    final Leases leases;
    final KeptMoney kept;
    final Outcomes outcomes;
    private final Lookahead lookahead;

    /** Holds a notice that the leader asks about. */
    private final NoticeFields asked = new NoticeFields();

    final RecentEdits recentEdits = new RecentEdits(timeline);
    final Epochs epochs = timeline.epochs;
    final Switches switches = new Switches(timeline, recentEdits);

    public ShardState(HistoryLog historyLog) {
        history = new History(historyLog);
        claimants = new Claimants(timeline, new SilentLeases(timeline, this::generationOf));
        campaigns = new CampaignTable(timeline, history, claimants);
        edits = new CampaignEdits(timeline, campaigns);
        periods = new Periods(timeline, claimants, campaigns.accounts);
        leases = new Leases(timeline, campaigns, periods);
        kept = new KeptMoney(timeline, claimants, campaigns);
        outcomes = new Outcomes(
                timeline,
                history,
                campaigns,
                new Charges(timeline, campaigns.accounts, leases, periods, claimants, kept),
                claimants);
        lookahead = new Lookahead(campaigns, leases, outcomes);
    }

    public Result apply(Command command, WinSink winLog) {
        return switch (command) {
            case Command.Step step -> {
                if (step.afterGap() && timeline.format() >= Format.LONG_CLAIMS) {
                    timeline.lastGapMillis = timeline.ledgerMillis();
                }
                if (step.fromMillis() == timeline.ledgerMillis()) {
                    long millis = Math.min(step.byMillis(), Command.Step.LONGEST_MILLIS);
                    timeline.wallClock.step(millis);
                    if (timeline.format() >= Format.SILENT_CLOCKS_RUN) {
                        timeline.wallClock.ageReports(millis);
                    }
                    advance(millis);
                    campaigns.calendar.advance(Math.min(millis, MOST_CALENDAR_MILLIS) * Calendar.CAMPAIGNS_PER_MILLI);
                    if (timeline.format() >= Format.RECORDS) {
                        history.age(millis, timeline.settings().historyDays());
                    }
                }
                yield Result.DONE;
            }
            case Command.WallTime time -> {
                if (timeline.wallMillis() == 0 && timeline.format() >= Format.RECORDS) {
                    epochs.found(time.wallMillis());
                }
                // Even a permit for which nothing has been granted yet may still be bid under.
                boolean bidsMayBeOpen =
                        (!campaigns.all().isEmpty() && !leases.all().isEmpty())
                                || (timeline.format() >= Format.LASTING_WINS && kept.awaitsWindow());
                timeline.votes.count(time).ifPresent(agreed -> timeline.configure(agreed, bidsMayBeOpen));
                if (timeline.wallClock.report(time, timeline.format() < Format.RECORDS)
                        || (timeline.format() >= Format.DATE_RETURNS
                                && timeline.wallClock.dispute(
                                        time, !campaigns.all().isEmpty()))) {
                    campaigns.calendar.goBack();
                }
                campaigns.calendar.advance(CAMPAIGNS_PER_WALL_TIME);
                yield Result.DONE;
            }
            case Command.Configure configure -> {
                timeline.configure(
                        configure.settings(), leases.all().stream().anyMatch(lease -> lease.accountCount() > 0));
                yield Result.DONE;
            }
            case Command.OpenLease open -> new Result.Answer(open.peer(), leases.add(open.open()));
            case Command.Renew renew -> {
                renew.renewal().reports().forEach(report -> campaigns.calendar.visitIfDue(report.campaign()));

                Message answer = leases.renew(renew.renewal(), renew.allotments(), stops());
                yield answer == null ? Result.DONE : new Result.Answer(renew.peer(), answer);
            }
            case Command.Settle settle -> settle(settle, winLog);
            case Command.Keep keep -> {
                claimants.hear(keep.claims());
                yield Result.DONE;
            }
            case Command.CountBids count -> {
                timeline.sources.count(count.sent());
                yield Result.DONE;
            }
            case Command.LearnZones learn -> {
                campaigns.zones.learn(learn.zones());
                yield Result.DONE;
            }
            case Command.Edit edit ->
                recentEdits.once(edit.key(), () -> edit(edit, winLog), earlier -> edits.repeated(edit, earlier));
            case Command.MarkScarce mark -> {
                campaigns.markScarce(mark);
                yield Result.DONE;
            }
            case Command.MarkPlan plan -> {
                campaigns.markPlan(plan);
                yield Result.DONE;
            }
            case Command.RestartPlan restart -> {
                campaigns.restartPlan(restart);
                yield Result.DONE;
            }
            case Command.Recall recall -> {
                campaigns.recall(recall);
                yield Result.DONE;
            }
            case Command.SetStanding standing -> {
                campaigns.setStanding(standing);
                yield Result.DONE;
            }
            case Command.Switch flip -> switches.turn(flip);
            case Command.CopyTurns copy -> switches.copy(copy.turns());
            case Command.Upgrade upgrade -> {
                raiseFormat(upgrade.format());
                yield Result.DONE;
            }
            case Command.Restore restore -> restore(restore);
        };
    }

    /** Moves to a newer format's rules. Every replica does so at the same entry, so state is migrated here. */
    public void raiseFormat(int format) {
        if (format > timeline.format()) {
            boolean leavesFirstFormats = timeline.format() < Format.RECORDS && format >= Format.RECORDS;
            if (timeline.format() < Format.DAYS_SHARE_ONCE && format >= Format.DAYS_SHARE_ONCE) {
                campaigns.all().forEach(book -> book.sharedDays.releaseLostShares());
            }
            if (timeline.format() < Format.KEPT_FOR_CORRECTIONS && format >= Format.KEPT_FOR_CORRECTIONS) {
                outcomes.recent.moveCorrectableTo(outcomes.correctable, timeline.oldestStampMillis());
            }
            if (timeline.format() < Format.LASTING_WINS && format >= Format.LASTING_WINS) {
                outcomes.known.begin();
            }
            timeline.setFormat(format);
            campaigns.all().forEach(book -> book.budget.copyToSums());
            if (leavesFirstFormats) {
                campaigns.migrateHistory();
                campaigns.startSharingDays();
            }
        }
    }

    public History history() {
        return history;
    }

    public Timeline timeline() {
        return timeline;
    }

    /** In the order of their numbers. */
    public List<CampaignBook> campaigns() {
        return campaigns.all();
    }

    public NavigableMap<String, CampaignBook> campaignsById() {
        return campaigns.byId();
    }

    public CampaignNumbers campaignNumbers() {
        return campaigns.numbers;
    }

    public @Nullable CampaignBook campaign(int number) {
        return campaigns.get(number);
    }

    public Collection<BrokerLease> leases() {
        return leases.all();
    }

    public @Nullable BrokerLease lease(long id) {
        return leases.get(id);
    }

    public Definitions definitions(FetchDefinitions fetch) {
        return Definitions.page(fetch, campaigns.definitions);
    }

    public Collection<Zone> zones() {
        return campaigns.zones.all();
    }

    /** Oldest first. */
    public List<EpochSpan> epochs() {
        return epochs.spans();
    }

    /** How far a broker has come once it has applied a reply given now. */
    public FeedPosition feedPosition() {
        return new FeedPosition(campaigns.listings.lastSequence(), timeline.stampMillis());
    }

    public Usage usage() {
        return campaigns.usage();
    }

    public Stops stops() {
        return switches.inForce();
    }

    public List<Turn> turns() {
        return switches.turns();
    }

    /** Whether an admin's command with this key has been applied lately. */
    public boolean knowsKey(long key) {
        return recentEdits.knows(key);
    }

    /** How much later than usual some money returns, because bidders are behind with their wins. */
    public long closingDelayMillis() {
        return periods.keptForMillis();
    }

    /** All that has ever been written off, by reason, before any corrections. */
    public Totals writtenOff() {
        return outcomes.writtenOff();
    }

    /** Whether only the win log can tell if this notice is a repeat. */
    public boolean needsFinding(Notice notice) {
        return outcomes.needsFinding(asked.set(notice));
    }

    /** Whether logging these could change anything. */
    public boolean isNews(Message.Claims claims) {
        return claimants.isNews(claims);
    }

    /** Whether logging these could change anything. */
    public boolean isNews(Message.BidsSent sent) {
        return timeline.format() >= Format.SOURCES && timeline.sources.isNews(sent);
    }

    /** Whether logging this notice now would only get it the receipt {@code SAVED}. No later entry can make it matter. */
    public boolean isMereRepeat(NoticeFields notice) {
        return outcomes.isMereRepeat(notice) && epochs.shareCampaignOf(notice);
    }

    /** Whether this bid's win is surely on record, in a way that no held money could change. */
    public boolean isSettled(Bid bid) {
        return outcomes.isSettled(asked.set(new Notice(Notice.Kind.WIN, bid, 0, 0)));
    }

    /** Whether this bid's money had lapsed before the taker's claims began. */
    public boolean isTooLateToClaim(long taker, Bid bid) {
        return claimants.isTooLate(taker, bid.stampMillis());
    }

    /** What a search of the win log that begins now puts in {@link Finding#asOf}. */
    public long overdueChanges() {
        return outcomes.recent.overdueChanges();
    }

    /** What stands for a bid's stamp in a search of the win log. */
    public long recordedFromMillis(Bid bid) {
        return timeline.restoreWait.recordedFromMillis(bid);
    }

    public boolean canRelyOn(Finding finding) {
        return outcomes.recent.completes(finding);
    }

    /** How many rows the win log has been handed, ever. */
    public long winCount() {
        return outcomes.wins();
    }

    public List<Refusals> refusals() {
        return outcomes.refusals();
    }

    /** A raise pays for the wins that are owed before any of it can be granted. */
    private Result edit(Command.Edit edit, WinSink winLog) {
        Result result = edits.apply(edit);
        if (result instanceof Result.Edited(List<WriteOutcome> written)) {
            for (int i = 0; i < written.size(); i++) {
                if (written.get(i).kind() == WriteOutcome.Kind.UPDATED) {
                    String id = edit.writes().get(i).campaign().id();
                    outcomes.chargeOwed(Objects.requireNonNull(campaigns.byId().get(id)), winLog);
                }
            }
        }
        return result;
    }

    private int generationOf(int campaign) {
        CampaignBook book = campaigns.get(campaign);
        return book == null ? 0 : book.listing.generation();
    }

    private void advance(long millis) {
        for (long outlasting : timeline.outlastingNext(millis)) {
            leases.all()
                    .forEach(lease -> lease.rows().forEach(account -> periods.holdUntilClosing(account, outlasting)));
        }
        ClosedPeriods before = timeline.closedPeriods();
        long period = Timeline.periodOf(timeline.ledgerMillis());
        timeline.advance(millis, leases.watermarks);
        leases.expireOverdue(claimants.silent);
        boolean claimsMayHaveEnded = claimants.forgetExpired(millis);
        timeline.restoreWait.review(claimants);
        LongList closings = timeline.closedPeriods().endsOfRunsSince(before);
        closings.forEach(claimants::noteClosing);
        boolean periodBegan = Timeline.periodOf(timeline.ledgerMillis()) != period;
        boolean reviewsClaims = periodBegan || !closings.isEmpty() || claimsMayHaveEnded;
        periods.closeDue(reviewsClaims);
        if (reviewsClaims) {
            kept.closeDue();
        }
        outcomes.forgetOld();
        if (periodBegan) {
            timeline.sources.review();
            outcomes.forgetOwedOfFinalDays();
        }
    }

    private Result settle(Command.Settle settle, WinSink winLog) {
        Notices batch = settle.notices();
        Map<BidKey, Finding> findings = new HashMap<>();
        settle.findings().forEach(finding -> findings.put(finding.bid(), finding));

        List<Receipt> receipts = new ArrayList<>(batch.notices().size());
        long rowsBefore = winCount();
        lookahead.start(batch.notices());
        for (int left = batch.notices().size(); left > 0; left--) {
            NoticeFields notice = lookahead.next();
            Finding finding = null;
            if (outcomes.needsFinding(notice)) {
                finding = findings.get(BidKey.of(notice));
                if (finding == null || !canRelyOn(finding)) {
                    return Result.DONE;
                }
            }
            receipts.add(outcomes.record(notice, finding, winLog));
        }
        int repeats = receipts.size() - (int) (winCount() - rowsBefore);
        return new Result.Answer(settle.peer(), new Receipts(batch.shard(), batch.batch(), receipts, repeats));
    }

    private Result restore(Command.Restore restore) {
        long backupMillis = timeline.wallMillis();
        long restoreMillis = Math.max(restore.wallMillis(), backupMillis);
        long leaseFloor = restoreMillis * LEASE_IDS_PER_SECOND / 1000;
        int known = campaigns.all().size();
        int epoch;
        if (timeline.format() >= Format.RECORDS) {
            long foreignFrom = Math.max(leases.nextId(), backupMillis * LEASE_IDS_PER_SECOND / 1000);
            boolean clockIsBehind = leaseFloor <= foreignFrom;
            long firstLease =
                    leases.expireAll(clockIsBehind ? foreignFrom + leasesToSkip(restore, foreignFrom) : leaseFloor);
            epoch = epochs.add(
                    new Epochs.Restore(firstLease, known, restore.wallMillis(), restore.winLogEnd(), foreignFrom));
        } else {
            long firstLease = leases.expireAll(leaseFloor);
            epoch = epochs.add(new Epochs.Restore(firstLease, known, Bid.UNTAGGED, 0, firstLease));
        }
        campaigns.republish(restoreMillis * SEQUENCES_PER_MILLI);
        switches.stopEverything();
        if (timeline.format() >= Format.RESTORE_WAITS) {
            timeline.restoreWait.begin(campaigns.all(), leases.nextId(), restore.nonce() != Command.Restore.NO_NONCE);
            leases.releaseAll();
            claimants.silent.clear();
            kept.releaseAll();
        } else {
            advance(restoreMillis - backupMillis);
        }
        return new Result.Restored(epoch, backupMillis, restoreMillis);
    }

    /** Only chance can part two such restores. Each takes a small share of the ids that are left, so they never run out. */
    private static long leasesToSkip(Command.Restore restore, long fromLease) {
        return restore.nonce() == Command.Restore.NO_NONCE
                ? LOST_LEASES * (1 + restore.wallMillis() % 1_000)
                : LOST_LEASES + restore.nonce() % Math.max(LOST_LEASES, (SKIPPABLE_LEASES - fromLease) / 256);
    }
}
