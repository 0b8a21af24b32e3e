package org.tamberlane.books.pacing;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.escrow.Terms;

/**
 * What a paced campaign should have been charged by each time of today. It follows typical traffic, as slowly as it
 * can and still finish. Lost bids hold their money, so in each hold only a share of what is left can be spent: the plan
 * ends in that geometric tail, which is the longer the less the campaign wins.
 *
 * <p>It is a plan and moves no money, so it may use floating point.
 */
public final class Plan {
    /** A lost bid's money is free again about this long after its win window. */
    public static final long RELEASE_MILLIS = Timeline.GRACE_MILLIS + Timeline.PERIOD_MILLIS + Terms.PERMIT_MILLIS;

    /** A tail never ends, so the plan gives up this share of the money. */
    private static final double LEFT_SHARE = 0.004;

    /** It gives up only this share where that lengthens the tail little, as on a day that wins a fifth of its bids. */
    private static final double SMALL_LEFT_SHARE = 0.0005;

    /** That is by so much of the whole plan's time. A longer tail would bring too much of the spending forward. */
    private static final double MOST_LENGTHENING = 0.04;

    private static final int MOST_TAILS_TRIED = 24;

    /** A tail must gain a dollar for every so many that it brings forward. Or a few late notices would start a rush. */
    private static final int MOST_LEAD_PER_GAIN = 20;

    /**
     * @param fromMillis the wall time at which the plan starts
     * @param plannedNanoUsd what today should have been charged by then
     * @param dailyLeftNanoUsd what can still be spent today
     * @param totalLeftNanoUsd and over all days
     * @param openedMillis when the whole plan started, if this is the rest of it
     */
    public record Basis(
            long fromMillis,
            long plannedNanoUsd,
            long dailyLeftNanoUsd,
            long totalLeftNanoUsd,
            WinRates rates,
            long winWindowMillis,
            long openedMillis) {
        /** Of a whole plan. */
        public Basis(
                long fromMillis,
                long plannedNanoUsd,
                long dailyLeftNanoUsd,
                long totalLeftNanoUsd,
                WinRates rates,
                long winWindowMillis) {
            this(fromMillis, plannedNanoUsd, dailyLeftNanoUsd, totalLeftNanoUsd, rates, winWindowMillis, fromMillis);
        }
    }

    private final BiddingHours hours;
    private final long plannedBefore;
    private final double money;
    private final double goalShare;
    private final double millis;
    private final double traffic;
    private final double holdMillis;
    private final double unspentPerHold;
    private final double leftShare;

    /** The share of the money for each unit of traffic before the tail. */
    private double slope;

    private double tailMillis;
    private boolean allTail;

    public Plan(BiddingHours hours, Basis basis) {
        this.hours = hours;
        plannedBefore = basis.plannedNanoUsd;
        money = (double) Math.max(0, Math.min(basis.dailyLeftNanoUsd, basis.totalLeftNanoUsd));
        millis = hours.millisLeftAt(basis.fromMillis);
        traffic = hours.trafficInLast(millis);
        WinRates.Round round = basis.rates.round((double) (basis.winWindowMillis + RELEASE_MILLIS));
        holdMillis = round.millis();
        unspentPerHold = round.unspentShare();
        if (money == 0 || traffic <= 0) {
            goalShare = 0;
            leftShare = 1;
            return;
        }
        goalShare = Math.min(1, (double) basis.totalLeftNanoUsd / money * traffic / (traffic + hours.laterTraffic()));
        double leastLeft = Math.pow(unspentPerHold, Math.max(1, millis / holdMillis));
        double spareHolds = MOST_LENGTHENING * hours.millisLeftAt(basis.openedMillis) / holdMillis;
        double givenUp =
                LEFT_SHARE * Math.pow(unspentPerHold, spareHolds) <= SMALL_LEFT_SHARE ? SMALL_LEFT_SHARE : LEFT_SHARE;
        leftShare = Math.clamp(Math.max(givenUp * (1 + (double) plannedBefore / money), leastLeft), 1 - goalShare, 1);

        int longest =
                (int) Math.min(Math.ceil(millis / holdMillis) - 1, Math.log(leftShare) / Math.log(unspentPerHold));
        allTail = longest > 0 && leastLeft >= leftShare;
        // Without a tail, the last hold's lost bids must fit in what is left at the end.
        double lastHold = hours.trafficInLast(Math.min(millis, holdMillis));
        double straight = Math.min(
                (longest > 0 ? 1 - leftShare : goalShare) / traffic,
                1 / (traffic + lastHold * unspentPerHold / (1 - unspentPerHold)));
        slope = allTail ? slopeTo(longest) : straight;
        tailMillis = allTail ? longest * holdMillis : 0;
        // The tail starts where a line from the start touches it.
        int stride = Math.ceilDiv(longest, MOST_TAILS_TRIED);
        for (int holds = longest; holds > 0 && !allTail; holds -= stride) {
            double needed = slopeTo(holds);
            if (needed > slope) {
                slope = needed;
                tailMillis = holds * holdMillis;
            }
        }
        double lead = (slope - straight) * (traffic - hours.trafficInLast(tailMillis));
        // Where most bids lose, the tail is also what keeps the held money within the budget.
        if (tailMillis > 0
                && unspentPerHold < 0.5
                && lead > MOST_LEAD_PER_GAIN * (1 - leftShare - straight * traffic)) {
            slope = straight;
            tailMillis = 0;
            allTail = false;
        }
    }

    /** The day's plan as users see it, which neither running ahead nor falling behind moves. */
    public static Plan fromOpening(DayMoney money, BiddingHours hours, @Nullable PlanMark mark) {
        long charged = money.chargedWhenOpened();
        WinRates rates = WinRates.of(money, mark != null ? mark : money.opening());
        return new Plan(
                hours,
                new Basis(
                        money.openedMillis(),
                        charged,
                        money.budget() - charged,
                        money.total() - charged,
                        rates,
                        money.winWindowMillis()));
    }

    /** What the campaign can still reach, if it finds the matches. */
    public static Plan fromNow(DayMoney money, BiddingHours hours, @Nullable PlanMark mark) {
        PlanMark known = mark != null ? mark : money.opening();
        long now = Math.max(money.wallMillis(), money.openedMillis());
        return ofRest(money, hours, now, money.charged(), WinRates.of(money, known), known.biddingMillisAt(now));
    }

    /** Spreads what is left after {@code planned}, less the lost bids whose money will not be back in time. */
    static Plan ofRest(
            DayMoney money, BiddingHours hours, long fromMillis, long planned, WinRates rates, long biddingMillis) {
        double holdMillis = money.holdMillis();
        double lateShare =
                (holdMillis - hours.millisLeftAt(fromMillis)) / Math.clamp((double) biddingMillis, 1, holdMillis);
        double coming = Math.max(rates.noticedShare() * money.young(), money.unheard());
        double lost = (double) money.awaiting() - coming;
        long left = Math.min(money.budget(), money.total()) - planned - (long) (lost * Math.clamp(lateShare, 0, 1));
        return new Plan(
                hours,
                new Basis(
                        fromMillis,
                        planned,
                        left,
                        money.total() - planned,
                        rates,
                        money.winWindowMillis(),
                        money.openedMillis()));
    }

    public long plannedNanoUsd(long wallMillis) {
        return plannedBefore + Math.round(money * shareSpentBy(wallMillis));
    }

    /** Of the money that the budgets left when the plan started. */
    public double shareSpentBy(long wallMillis) {
        double millisLeft = Math.min(millis, hours.millisLeftAt(wallMillis));
        if (millisLeft >= tailMillis) {
            return slope * (traffic - hours.trafficInLast(millisLeft));
        }
        double holds = Math.floor(millisLeft / holdMillis);
        double intoHold = millisLeft / holdMillis - holds;
        return 1 - leftShare * Math.pow(unspentPerHold, -holds) * (1 + intoHold * (1 / unspentPerHold - 1));
    }

    /** What it would spend if no money were held. */
    double goalNanoUsd() {
        return money * goalShare;
    }

    /** Whether the hold leaves no time to spare, so that any wait costs delivery. */
    boolean isAllTail() {
        return allTail;
    }

    /** The slope that reaches the tail so many holds before the end. */
    private double slopeTo(int holds) {
        return (1 - leftShare * Math.pow(unspentPerHold, -holds)) / (traffic - hours.trafficInLast(holds * holdMillis));
    }
}
