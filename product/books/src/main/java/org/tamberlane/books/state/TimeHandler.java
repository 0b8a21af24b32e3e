package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongList;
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
    }

    Result apply(TimeCommand command) {
        switch (command) {
            case TimeCommand.Step step -> step(step);
            case TimeCommand.WallTime time -> hear(time);
            case TimeCommand.ConfirmTime confirmed -> {
                if (timeline.wallClock.confirm(confirmed.wallMillis())) {
                    campaigns.goBack();
                    if (timeline.format() >= Format.STAMPED_USERS) {
                        users.afterTimeWentBack(timeline.ledgerMillis());
                    }
                }
                campaigns.calendar.advance(CAMPAIGNS_PER_WALL_TIME);
            }
            case TimeCommand.Configure configure ->
                timeline.configure(
                        configure.settings(), leases.all().stream().anyMatch(lease -> lease.accountCount() > 0));

            case TimeCommand.LearnZones learn -> campaigns.zones.learn(learn.zones());
        }
        return Result.DONE;
    }

    private void step(TimeCommand.Step step) {
        if (step.afterGap() && timeline.format() >= Format.LONG_CLAIMS) {
            timeline.lastGapMillis = timeline.ledgerMillis();
        }
        if (step.fromMillis() == timeline.ledgerMillis()) {
            long millis = Math.min(step.byMillis(), TimeCommand.Step.LONGEST_MILLIS);
            if (timeline.isSteady()) {
                timeline.wallClock.step(millis);
            } else {
                timeline.medianClock.step(millis, timeline.format());
            }
            advance(millis);
            users.expire(timeline.ledgerMillis());
            campaigns.calendar.advance(Math.min(millis, MOST_CALENDAR_MILLIS) * Calendar.CAMPAIGNS_PER_MILLI);
            if (timeline.format() >= Format.RECORDS) {
                history.age(millis, timeline.settings().historyDays());
            }
        }
    }

    private void hear(TimeCommand.WallTime time) {
        if (timeline.wallMillis() == 0 && timeline.format() >= Format.RECORDS) {
            timeline.epochs.found(time.wallMillis());
        }
        // Even a permit for which nothing has been granted yet may still be bid under.
        boolean bidsMayBeOpen = (!campaigns.all().isEmpty() && !leases.all().isEmpty())
                || (timeline.format() >= Format.LASTING_WINS && kept.awaitsWindow());
        timeline.votes.count(time).ifPresent(agreed -> timeline.configure(agreed, bidsMayBeOpen));
        if (timeline.format() >= Format.STAMPED_USERS) {
            users.keyVotes().count(time);
        }
        if (timeline.isSteady()) {
            timeline.wallClock.report(time, !leases.all().isEmpty());
            timeline.keyVotes.count(time);
            userEdits.followWallTime();
        } else if (timeline.medianClock.hear(
                time, timeline.format(), !campaigns.all().isEmpty())) {
            campaigns.calendar.goBack();
        }
        campaigns.calendar.advance(CAMPAIGNS_PER_WALL_TIME);
    }

    void advance(long millis) {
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
}
