package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/**
 * Says that a campaign will not spend its budget, and what it is heading for. A {@code flight} is judged by its total
 * budget. Any other campaign is judged by today's, and then by whether its days can take its total budget.
 *
 * @param isCapped its daily budget would keep it short too, whatever the cause
 */
record Shortfall(boolean ofTotal, long budgetNanoUsd, long headingForNanoUsd, Cause cause, boolean isCapped) {
    enum Cause {
        DAILY_BUDGET("Its daily budget is too low for the days that are left."),
        ORDER("The budgets or the flight of its order leave it no more."),
        ADVERTISER("The budgets of its advertiser leave it no more."),
        HELD_BIDS("Too much of its money waits on bids that lose. Bid higher, or give it more time."),
        FEW_WINS("At its pace so far, it wins too little. Widen its targeting, or bid higher.");

        private final String explanation;

        Cause(String explanation) {
            this.explanation = explanation;
        }
    }

    /** The hold always leaves a little. */
    private static final double SPENT_SHARE = 0.98;

    /** Its pace is judged after this long, or after a fifth of a shorter plan. */
    private static final double EVIDENCE_MILLIS = 300_000;

    /** After an edit, it is judged as soon as its plan has let out so many bids, and this long has passed. */
    private static final double TELLING_BIDS = 30;

    private static final double AFTER_EDIT_MILLIS = 10_000;

    /** It has stopped if of late it has bid less than this share of its usual. */
    private static final double STOPPED_SHARE = 0.25;

    /** What "of late" means: a tenth of the plan, within limits. */
    static long recentMillis(DayMoney money, BiddingHours.Schedule allHours) {
        return Math.clamp((allHours.lastMillis() - money.openedMillis()) / 10, 30_000, (long) EVIDENCE_MILLIS);
    }

    /** @param budgets those of its groups, at least */
    static Optional<Shortfall> of(Situation situation, BiddingHours hours, List<BudgetLeft> budgets) {
        var room = new GroupRoom(situation, budgets);
        return room.isClosed()
                ? Optional.empty()
                : ofPlan(situation, hours, room).or(() -> ofCappedTotal(situation, hours.schedule(), room));
    }

    private static Cause cause(GroupRoom.Bound bound) {
        return bound.group().kind() == GroupId.Kind.ORDER ? Cause.ORDER : Cause.ADVERTISER;
    }

    /** Whatever its pacing, a total budget that ends on a date is meant to be spent by then. */
    private static Optional<Shortfall> ofCappedTotal(Situation situation, BiddingHours.Schedule today, GroupRoom room) {
        Campaign campaign = situation.campaign();
        DayMoney money = situation.money();
        Money total = campaign.totalBudget();
        Instant end = campaign.offer().endTime();
        if (campaign.status() != Campaign.Status.ACTIVE
                || total == null
                || end == null
                || money.wallMillis() >= end.toEpochMilli()) {
            return Optional.empty();
        }
        var hours = new BiddingHours(new BiddingHours.Schedule(
                today.startMillis(), today.endMillis(), end.toEpochMilli(), today.zone(), today.hoursOfWeek()));
        double byDays = byDays(money, hours);
        Optional<GroupRoom.Bound> bound =
                room.tightest(hours.schedule()).filter(each -> each.nanoUsd() + (double) money.bid() < byDays);
        double most = (double) (total.nanoUsd() - money.total())
                + bound.map(GroupRoom.Bound::nanoUsd).orElse(byDays);
        return most >= enough(total.nanoUsd(), money)
                ? Optional.empty()
                : Optional.of(new Shortfall(
                        true,
                        total.nanoUsd(),
                        wholeCents(most),
                        bound.map(Shortfall::cause).orElse(Cause.DAILY_BUDGET),
                        bound.isEmpty()));
    }

    /** Today's and later charges if each day spends its budget. */
    private static double byDays(DayMoney money, BiddingHours hours) {
        boolean bidsToday = hours.millisLeftAt(money.openedMillis()) > 0;
        return (double) Math.max(money.charged(), bidsToday ? money.budget() : 0)
                + (double) hours.laterDaysFrom(money.openedMillis()) * (double) money.budget();
    }

    private static double enough(long budget, DayMoney money) {
        return Math.min(SPENT_SHARE * (double) budget, (double) (budget - money.bid()));
    }

    private static long wholeCents(double nanoUsd) {
        return cents((long) nanoUsd).movePointRight(9).longValue();
    }

    private static Optional<Shortfall> ofPlan(Situation situation, BiddingHours hours, GroupRoom room) {
        Campaign campaign = situation.campaign();
        DayMoney money = situation.money();
        Money total = campaign.pacing() == Campaign.Pacing.FLIGHT ? campaign.totalBudget() : null;
        boolean isOver = money.wallMillis() >= situation.allHours().lastMillis();
        boolean bidsToday = hours.millisLeftAt(Math.max(money.openedMillis(), room.opensMillis())) > 0;
        if (campaign.status() != Campaign.Status.ACTIVE || isOver || (total == null && !bidsToday)) {
            return Optional.empty();
        }
        long laterDays = hours.laterDaysFrom(money.openedMillis());
        double byDays = total == null ? Double.MAX_VALUE : byDays(money, hours);
        double byHold = laterDays > 0
                ? Double.MAX_VALUE
                : (double) Plan.fromNow(money, hours, situation.planMark()).plannedNanoUsd(Long.MAX_VALUE);
        double byPace = room.isInTheWay() ? Double.MAX_VALUE : byPace(situation, hours);
        double own = Math.min(byDays, Math.min(byHold, byPace));
        Optional<GroupRoom.Bound> bound =
                room.tightest(hours.schedule()).filter(each -> each.nanoUsd() + (double) money.bid() < own);
        double least = bound.map(GroupRoom.Bound::nanoUsd).orElse(own);

        long budget = total == null ? Math.min(money.budget(), money.total()) : total.nanoUsd();
        long before = total == null ? 0 : total.nanoUsd() - money.total();
        double enough = enough(budget, money) - (double) before;
        if (least >= enough) {
            return Optional.empty();
        }
        Cause cause =
                least >= SPENT_SHARE * byDays ? Cause.DAILY_BUDGET : least == byHold ? Cause.HELD_BIDS : Cause.FEW_WINS;
        long headingFor = wholeCents((double) before + least);
        return Optional.of(new Shortfall(
                total != null, budget, headingFor, bound.map(Shortfall::cause).orElse(cause), byDays < enough));
    }

    void writeTo(ObjectNode json) {
        String detail = String.format(
                Locale.ROOT,
                "It will not spend its budget: it is heading for $%,.2f of $%,.2f %s. %s",
                cents(headingForNanoUsd),
                cents(budgetNanoUsd),
                ofTotal ? "by its end" : "today",
                isCapped && cause != Cause.DAILY_BUDGET
                        ? cause.explanation + " " + Cause.DAILY_BUDGET.explanation
                        : cause.explanation);
        json.putObject("shortfall")
                .put("period", ofTotal ? "flight" : "day")
                .put("budget", Money.format(budgetNanoUsd))
                .put("heading_for", Money.format(headingForNanoUsd))
                .put("cause", Json.name(cause))
                .put("detail", detail);
    }

    /** Today's and later charges if it goes on as it has, against typical traffic. Unbounded while that says nothing. */
    private static double byPace(Situation situation, BiddingHours hours) {
        DayMoney money = situation.money();
        PlanMark mark = situation.planMark();
        double openMillis = hours.millisLeftAt(money.openedMillis());
        double millisLeft = hours.millisLeftAt(money.wallMillis());
        boolean isHeldBackByPacing = mark != null && money.expected() > mark.plannedAt(money.wallMillis());
        double evidenceMillis = Math.min(EVIDENCE_MILLIS, openMillis / 5);
        if (money.chargedWhenOpened() > 0) {
            double left = (double) (Math.min(money.budget(), money.total()) - money.chargedWhenOpened());
            double bidsMillis =
                    TELLING_BIDS * (double) money.bid() / Math.max(1, left) * (openMillis + hours.laterTraffic());
            evidenceMillis = Math.min(evidenceMillis, Math.max(AFTER_EDIT_MILLIS, bidsMillis));
        }
        if (isHeldBackByPacing || openMillis - millisLeft <= evidenceMillis) {
            return Double.MAX_VALUE;
        }
        double trafficLeft = hours.trafficInLast(millisLeft);
        double spent = Math.max(0, money.expected() - (double) money.chargedWhenOpened());
        double perTraffic = spent / (hours.trafficInLast(openMillis) - trafficLeft);
        perTraffic *= recentShare(situation, hours, perTraffic);
        return money.expected() + perTraffic * (trafficLeft + hours.laterTraffic());
    }

    /** The share of its usual pace that it has kept up of late, if it has clearly stopped, and otherwise one. */
    private static double recentShare(Situation situation, BiddingHours hours, double perTraffic) {
        DayMoney money = situation.money();
        double millis = (double) recentMillis(money, situation.allHours());
        double millisLeft = hours.millisLeftAt(money.wallMillis());
        double usual = perTraffic * (hours.trafficInLast(millisLeft + millis) - hours.trafficInLast(millisLeft));
        boolean mayHaveBid = hours.millisLeftAt(money.wallMillis() - (long) millis) - millisLeft > millis - 1
                && situation.standing().freeNanoUsd() + situation.leasedNanoUsd() > usual;
        double share = situation.recentCostPerMilli().orElse(Double.MAX_VALUE) * millis / usual;
        return mayHaveBid && usual >= TELLING_BIDS * (double) money.bid() && share < STOPPED_SHARE ? share : 1;
    }

    private static BigDecimal cents(long nanoUsd) {
        return BigDecimal.valueOf(nanoUsd, 9).setScale(2, RoundingMode.HALF_EVEN);
    }
}
