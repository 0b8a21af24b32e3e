package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Optional;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/**
 * Says that a campaign will not spend its budget, and what it is heading for. A {@code flight} is judged by its total
 * budget, and any other campaign by today's.
 *
 * @param isCapped its daily budget would keep it short too, whatever the cause
 */
record Shortfall(boolean ofTotal, long budgetNanoUsd, long headingForNanoUsd, Cause cause, boolean isCapped) {
    enum Cause {
        DAILY_BUDGET("Its daily budget is too low for the days that are left."),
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

    static Optional<Shortfall> of(Situation situation, BiddingHours hours) {
        Campaign campaign = situation.campaign();
        DayMoney money = situation.money();
        Money total = campaign.pacing() == Campaign.Pacing.FLIGHT ? campaign.totalBudget() : null;
        boolean isOver = money.wallMillis() >= situation.allHours().lastMillis();
        boolean bidsToday = hours.millisLeftAt(money.openedMillis()) > 0;
        if (campaign.status() != Campaign.Status.ACTIVE || isOver || (total == null && !bidsToday)) {
            return Optional.empty();
        }
        long laterDays = hours.laterDaysFrom(money.openedMillis());
        double today = (double) Math.max(money.charged(), bidsToday ? money.budget() : 0);
        double byDays = total == null ? Double.MAX_VALUE : today + (double) laterDays * (double) money.budget();
        double byHold = laterDays > 0
                ? Double.MAX_VALUE
                : (double) Plan.fromNow(money, hours, situation.planMark()).plannedNanoUsd(Long.MAX_VALUE);
        double byPace = byPace(situation, hours);
        double least = Math.min(byDays, Math.min(byHold, byPace));

        long budget = total == null ? Math.min(money.budget(), money.total()) : total.nanoUsd();
        long before = total == null ? 0 : total.nanoUsd() - money.total();
        double enough = Math.min(SPENT_SHARE * (double) budget, (double) (budget - money.bid())) - (double) before;
        if (least >= enough) {
            return Optional.empty();
        }
        Cause cause =
                least >= SPENT_SHARE * byDays ? Cause.DAILY_BUDGET : least == byHold ? Cause.HELD_BIDS : Cause.FEW_WINS;
        long headingFor = cents(before + (long) least).movePointRight(9).longValue();
        return Optional.of(new Shortfall(total != null, budget, headingFor, cause, byDays < enough));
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
        boolean isHeldBackByPacing = mark != null && (double) money.charged() > mark.plannedAt(money.wallMillis());
        if (isHeldBackByPacing || openMillis - millisLeft <= Math.min(EVIDENCE_MILLIS, openMillis / 5)) {
            return Double.MAX_VALUE;
        }
        double trafficLeft = hours.trafficInLast(millisLeft);
        double perTraffic = (double) (money.charged() - money.chargedWhenOpened())
                / (hours.trafficInLast(openMillis) - trafficLeft);
        return (double) money.charged() + Math.max(0, perTraffic) * (trafficLeft + hours.laterTraffic());
    }

    private static BigDecimal cents(long nanoUsd) {
        return BigDecimal.valueOf(nanoUsd, 9).setScale(2, RoundingMode.HALF_EVEN);
    }
}
