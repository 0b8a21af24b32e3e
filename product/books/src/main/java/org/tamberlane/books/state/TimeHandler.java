package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongList;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.history.History;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.escrow.wire.Format;

/** Applies the commands that move a shard's clocks, and does what falls due. */
final class TimeHandler {
    /** A step after an outage is long, and gives the calendar no more work than one of this length. */
    private static final long MOST_CALENDAR_MILLIS = 200;

    private static final long CAMPAIGNS_PER_WALL_TIME = 100;
    /** Shorter than any day. */
    private static final long LEAP_MILLIS = 12 * 3_600_000;

    private final Timeline timeline;
    private final History history;
    private final CampaignTable campaigns;
    private final Claimants claimants;
    private final Periods periods;
    private final Leases leases;
    private final KeptMoney kept;
    private final Outcomes outcomes;
    private final UserBook users;
    private final UserEdits userEdits;
    private final RateEdits rateEdits;
    private final NameClaims nameClaims;

    TimeHandler(ShardState state) {
        timeline = state.timeline;
        history = state.history;
        campaigns = state.campaigns;
        claimants = state.claimants;
        periods = state.periods;
        leases = state.leases;
        kept = state.kept;
        outcomes = state.outcomes;
        users = state.users;
        userEdits = state.userEdits;
        rateEdits = state.rateEdits;
        nameClaims = state.nameClaims;
    }

    Result apply(TimeCommand command) {
        boolean lackedDate = lacksDate();
        if (timeline.doubtsDate()) {
            timeline.wallClock.keepDoubt();
        }
        switch (command) {
            case TimeCommand.Step step -> step(step, lackedDate);
            case TimeCommand.WallTime time -> hear(time, lackedDate);
            case TimeCommand.ConfirmTime confirmed -> {
                confirm(confirmed.wallMillis());
                advanceCalendar(CAMPAIGNS_PER_WALL_TIME, lackedDate);
            }
            case TimeCommand.DateEdits dated -> timeline.leadersMillis = dated.wallMillis();
            case TimeCommand.Configure configure ->
                configure(configure.settings(), leases.all().stream().anyMatch(lease -> lease.accountCount() > 0));

            case TimeCommand.LearnZones learn -> campaigns.zones.learn(learn.zones());
        }
        rateEdits.dateIfTimeIsKnown();
        return Result.DONE;
    }

    private void confirm(long wallMillis) {
        long beforeMillis = timeline.wallMillis();
        if (timeline.wallClock.confirm(wallMillis)) {
            campaigns.goBack();
            if (timeline.format() >= Format.STAMPED_USERS) {
                users.afterTimeWentBack(timeline.ledgerMillis());
                users.live().afterTimeWentBack(timeline.wallMillis());
            }
            rateEdits.followBack();
        }
        noteLeapFrom(beforeMillis);
    }

    /** Must follow each setting of the time by the wall clocks, which may be false, as counted time can't be. */
    private void noteLeapFrom(long beforeMillis) {
        if (timeline.format() >= Format.UNDONE_DATES
                && timeline.wallMillis() - beforeMillis > LEAP_MILLIS
                && (timeline.leapFromMillis == 0 || beforeMillis < timeline.leapFromMillis)) {
            timeline.leapFromMillis = beforeMillis;
        }
    }

    private void step(TimeCommand.Step step, boolean lackedDate) {
        if (timeline.format() >= Format.REVISIONS) {
            timeline.revision = Math.max(timeline.revision, step.revision());
        }
        if (step.afterGap() && timeline.format() >= Format.LONG_CLAIMS) {
            timeline.lastGapMillis = timeline.ledgerMillis();
        }
        if (step.fromMillis() == timeline.ledgerMillis()) {
            long millis = Math.min(step.byMillis(), TimeCommand.Step.LONGEST_MILLIS);
            if (timeline.isSteady()) {
                if (step.revision() >= Format.RUNNING_DATE_REVISION && timeline.format() >= Format.REVISIONS) {
                    timeline.wallClock.runOnIfUnheard(millis);
                }
                timeline.wallClock.step(millis);
            } else {
                timeline.medianClock.step(millis, timeline.format());
            }
            boolean awaits = step.awaitsBrokers() && timeline.format() >= Format.AWAITED_BROKERS;
            advance(millis, awaits && claimants.silent.anyMayBringWins(leases.all()));
            users.expire(timeline.ledgerMillis());
            advanceCalendar(Math.min(millis, MOST_CALENDAR_MILLIS) * Calendar.CAMPAIGNS_PER_MILLI, lackedDate);
            if (timeline.format() >= Format.RECORDS) {
                history.age(millis, timeline.settings().historyDays());
            }
        }
    }

    private void hear(TimeCommand.WallTime time, boolean lackedDate) {
        if (timeline.wallMillis() == 0 && timeline.format() >= Format.RECORDS) {
            timeline.epochs.found(time.wallMillis());
        }
        // Even a permit for which nothing has been granted yet may still be bid under.
        boolean bidsMayBeOpen = (!campaigns.all().isEmpty() && !leases.all().isEmpty())
                || (timeline.format() >= Format.LASTING_WINS && kept.awaitsWindow());
        timeline.votes.count(time).ifPresent(agreed -> configure(agreed, bidsMayBeOpen));
        if (timeline.format() >= Format.STAMPED_USERS) {
            users.keyVotes().count(time);
        }
        if (timeline.isSteady()) {
            boolean wasSet = timeline.wallClock.isSet();
            long beforeMillis = timeline.wallMillis();
            timeline.wallClock.report(time, !leases.all().isEmpty(), timeline.restoreWait.joinsDates());
            if (!wasSet) {
                noteLeapFrom(beforeMillis);
            }
            timeline.keyVotes.count(time);
            userEdits.hear(time);
            nameClaims.age();
        } else if (timeline.medianClock.hear(
                time, timeline.format(), !campaigns.all().isEmpty())) {
            campaigns.calendar.goBack();
        }
        advanceCalendar(CAMPAIGNS_PER_WALL_TIME, lackedDate);
    }

    /** A restore unsets the time, and its backup may have been taken while budgets waited. */
    private boolean lacksDate() {
        return timeline.doubtsDate() || (timeline.format() >= Format.DOUBTED_DATES && !timeline.wallClock.isSet());
    }

    private void advanceCalendar(long mostCampaigns, boolean lackedDate) {
        if (lackedDate && !lacksDate()) {
            campaigns.applyWaitingBudgets();
        }
        campaigns.calendar.advance(mostCampaigns);
    }

    private void configure(BooksSettings changed, boolean bidsAreOpen) {
        long windowMillis = timeline.settings().winWindowMillis();
        timeline.configure(changed, bidsAreOpen || timeline.shortenings.awaitClosing(timeline.secondClosedMillis()));
        if (timeline.settings().winWindowMillis() < windowMillis && timeline.format() >= Format.LONG_BIDS_KEEP_WINDOW) {
            long lastBidMillis = Math.max(timeline.stampMillis(), timeline.windowFromMillis() - 1);
            timeline.shortenings.add(windowMillis, lastBidMillis, lastLongPeriod(lastBidMillis));
        }
    }

    /** The last period in which bids in long windows may have money, under the permits up to this stamp. */
    private long lastLongPeriod(long permitStampMillis) {
        long last = -1;
        for (CampaignBook book : campaigns.all()) {
            for (Day day : book.recentDays()) {
                if (day.lastLongStampMillis > 0) {
                    last = Math.max(last, Timeline.periodOf(day.lastLongStampMillis));
                }
            }
            for (int account : book.accounts) {
                if (campaigns.accounts.isLong(account)) {
                    last = Math.max(last, Periods.lastUnder(campaigns.accounts.generation(account), permitStampMillis));
                }
            }
        }
        return last;
    }

    void advance(long millis) {
        advance(millis, false);
    }

    private void advance(long millis, boolean awaitsBroker) {
        for (long outlasting : timeline.outlastingNext(millis)) {
            leases.all()
                    .forEach(lease -> lease.rows().forEach(account -> periods.holdUntilClosing(account, outlasting)));
        }
        ClosedPeriods before = timeline.closedPeriods();
        long period = Timeline.periodOf(timeline.ledgerMillis());
        long secondClosedMillis = timeline.secondClosedMillis();
        timeline.advance(millis, leases.watermarks, awaitsBroker);
        leases.expireOverdue();
        boolean claimsMayHaveEnded = claimants.forgetExpired(millis);
        timeline.restoreWait.review(claimants);
        LongList closings = timeline.closedPeriods().endsOfRunsSince(before);
        closings.forEach(claimants::noteClosing);
        LongList secondClosings =
                timeline.shortenings.closingsBetween(secondClosedMillis, timeline.secondClosedMillis());
        secondClosings.forEach(claimants::noteSecondClosing);
        boolean periodBegan = Timeline.periodOf(timeline.ledgerMillis()) != period;
        boolean reviewsClaims = periodBegan || !closings.isEmpty() || !secondClosings.isEmpty() || claimsMayHaveEnded;
        periods.closeDue(reviewsClaims);
        if (reviewsClaims) {
            kept.closeDue();
        }
        outcomes.forgetOld();
        if (periodBegan) {
            timeline.sources.review();
            timeline.shortenings.forgetBefore(claimants.oldestStampMillis());
            outcomes.forgetOwedOfFinalDays();
        }
    }
}
