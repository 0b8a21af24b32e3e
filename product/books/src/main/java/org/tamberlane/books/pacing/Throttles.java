package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.lease.ShowingDelay;

/** Says how much each campaign may lease now, by its pacing, and has the books mark each plan. */
final class Throttles {
    private static final Throttle.Limit UNPACED =
            new Throttle.Limit(Long.MAX_VALUE, true, Long.MAX_VALUE, Long.MAX_VALUE, false, Throttle.NOT_RESTED);

    /** A campaign's latest throttle, which saves working it out again. Its mark may not be in the books yet. */
    private record Latest(
            Throttle throttle,
            BiddingHours.Schedule undelayed,
            BiddingHours hours,
            int epochDay,
            long endMillis,
            long version) {
        /** A move west stretches a day, with no new version. */
        boolean isFor(CampaignBook book) {
            return epochDay == book.today().epochDay()
                    && endMillis == book.today().endMillis()
                    && version == book.terms().version();
        }
    }

    private final FleetSize fleet;
    private final WinEstimator estimator;
    private final ByCampaign<Latest> byCampaign = new ByCampaign<>();
    private final Map<BiddingHours.Schedule, BiddingHours> hoursBySchedule = new HashMap<>();
    private final List<Command> commands = new ArrayList<>();
    private final Int2IntOpenHashMap delaySecondsByCampaign = new Int2IntOpenHashMap();

    /** By their latest limits. A new leader knows of none, which only holds a campaign back sooner. */
    private final Int2LongOpenHashMap usedAtRest = new Int2LongOpenHashMap();

    Throttles(FleetSize fleet, WinEstimator estimator) {
        this.estimator = estimator;
        this.fleet = fleet;
        usedAtRest.defaultReturnValue(Throttle.NOT_RESTED);
        delaySecondsByCampaign.defaultReturnValue(ShowingDelay.UNKNOWN);
    }

    /** Takes the {@link ShowingDelay} of a report that has new bids. */
    void hearDelay(int campaign, int seconds) {
        delaySecondsByCampaign.put(campaign, ShowingDelay.blend(delaySecondsByCampaign.get(campaign), seconds));
    }

    /** The limit to grant by. */
    Throttle.Limit forGrant(CampaignBook book, Timeline timeline) {
        return limit(book, timeline, true);
    }

    /** About the same, and adds no mark to the log for an idle campaign. */
    Throttle.Limit peek(CampaignBook book, Timeline timeline) {
        return limit(book, timeline, false);
    }

    /** Where a campaign stands against its plan. An {@code asap} one is held against the plan that it would have if it were {@code even}. */
    record Progress(DayMoney money, double planPerMilli, double leadUsed) {}

    Progress progress(CampaignBook book, Timeline timeline) {
        DayMoney money = money(book, timeline);
        Throttle throttle = book.terms().pacing() == Campaign.Pacing.ASAP
                ? new Throttle(money, hoursOf(BiddingHours.Schedule.of(book)), null, 0)
                : throttle(book, money, true);
        // With no win of late, open bids count as won only out of caution, and a lower price would win less still.
        boolean countsLeased = money.awaited().hasRecentWins() && skipsMatches(book, throttle, money);
        return new Progress(money, throttle.mark().perMilli(), throttle.leadUsed(money, countsLeased));
    }

    /** Whether a bidder has run out of its money, and the throttle lets out none. */
    private boolean skipsMatches(CampaignBook book, Throttle throttle, DayMoney money) {
        return book.terms().pacing() != Campaign.Pacing.ASAP
                && book.accounts().stream()
                        .anyMatch(each -> each.isCurrent() && each.isUrgent() && each.unmetNanoUsd() > 0)
                && limit(book, throttle, money).roomNanoUsd() < money.bid();
    }

    private Throttle.Limit limit(CampaignBook book, Throttle throttle, DayMoney money) {
        int number = book.number();
        Throttle.Limit limit = throttle.limit(
                money, fleet.holders(), millis -> estimator.bidInLast(number, millis), usedAtRest.get(number));
        usedAtRest.put(number, limit.usedAtRest());
        return limit;
    }

    boolean hasStoppedBidding(CampaignBook book) {
        return estimator.bidInLast(book.number(), AwaitedWins.YOUNG_MILLIS) == 0;
    }

    /** Whether a paced campaign has been edited since its limit was last worked out. */
    boolean isOutdated(CampaignBook book) {
        if (book.terms().pacing() == Campaign.Pacing.ASAP) {
            return false;
        }
        Latest latest = byCampaign.get(book.number());
        return latest == null || latest.version != book.terms().version();
    }

    /** Hands over the marks, restarts and recalls that are due. */
    void drainTo(List<Command> entry) {
        entry.addAll(commands);
        commands.clear();
    }

    private Throttle.Limit limit(CampaignBook book, Timeline timeline, boolean forGrant) {
        if (book.terms().pacing() == Campaign.Pacing.ASAP) {
            byCampaign.remove(book.number());
            return UNPACED;
        }
        if (book.today().needsPlanRestart(timeline)) {
            commands.add(new PacerCommand.RestartPlan(book.number()));
        }
        DayMoney money = money(book, timeline);
        Throttle.Limit limit = limit(book, throttle(book, money, forGrant), money);
        // Until the fleet is counted, every page would look like a surplus.
        if (limit.recall() && fleet.bidders() > 0) {
            commands.add(new PacerCommand.Recall(book.number(), book.listing().generation()));
        }
        return limit;
    }

    private DayMoney money(CampaignBook book, Timeline timeline) {
        DayMoney money = DayMoney.of(book, timeline, estimator);
        if (money.awaited().basis() == AwaitedWins.Basis.KNOWN
                || money.awaited().openNanoUsd() == 0) {
            return money;
        }
        Latest latest = byCampaign.get(book.number());
        BiddingHours hours =
                latest != null && latest.isFor(book) ? latest.hours : hoursOf(BiddingHours.Schedule.of(book));
        return DayMoney.of(book, timeline, Caution.applyTo(money, hours), money.winWindowMillis());
    }

    /** A plan needs a new mark only before money is granted by it, so idle campaigns add nothing to the log. */
    private Throttle throttle(CampaignBook book, DayMoney money, boolean forGrant) {
        Latest latest = byCampaign.get(book.number());
        int epochDay = book.today().epochDay();
        Latest sameTerms = latest != null && latest.isFor(book) ? latest : null;
        if (sameTerms != null && (!forGrant || !sameTerms.throttle.isOver(money))) {
            return sameTerms.throttle;
        }
        PlanMark last = latest != null && latest.epochDay == epochDay
                ? latest.throttle.mark()
                : book.today().planMark();
        int delaySeconds = delaySecondsByCampaign.getOrDefault(book.number(), last == null ? 0 : last.delaySeconds());
        BiddingHours.Schedule undelayed = sameTerms != null ? sameTerms.undelayed : BiddingHours.Schedule.of(book);
        BiddingHours.Schedule delayed =
                undelayed.delayedBy(delaySeconds, book.terms().endMillis());
        BiddingHours hours =
                sameTerms != null && delayed.equals(sameTerms.hours.schedule()) ? sameTerms.hours : hoursOf(delayed);
        if (hours.millisLeftAt(money.wallMillis()) <= 0) {
            // Its usual traffic allows no more bids, so what is left is for any that is shown sooner.
            hours = hoursOf(undelayed);
        }
        var throttle = new Throttle(money, hours, last, delaySeconds);
        byCampaign.put(
                book.number(),
                new Latest(
                        throttle,
                        undelayed,
                        hours,
                        epochDay,
                        book.today().endMillis(),
                        book.terms().version()));
        if (forGrant || money.used() > 0) {
            commands.add(new PacerCommand.MarkPlan(book.number(), epochDay, throttle.mark()));
        }
        return throttle;
    }

    private BiddingHours hoursOf(BiddingHours.Schedule schedule) {
        return hoursBySchedule.computeIfAbsent(schedule, BiddingHours::new);
    }

    /** Campaigns that start a day together share their hours. This lets go of those that nobody uses any more. */
    void forgetSchedules() {
        hoursBySchedule.clear();
    }
}
