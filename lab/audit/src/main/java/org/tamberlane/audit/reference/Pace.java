package org.tamberlane.audit.reference;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.books.pacing.WinRates;

/**
 * What one paced campaign may have spent since a run's start: the product's published plan, for the results that the
 * reference has had. A flight that ends that day follows a straight line.
 */
final class Pace {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long REPLAN_MILLIS = 1_000;
    private static final double NOTICE_MILLIS = 2_000;

    private final Terms campaign;
    private final long fromMillis;
    private final long windowMillis;
    private final long endMillis;
    private final boolean endsToday;
    private final BiddingHours hours;

    // As in the product, one bid that won at its full price comes before the evidence.
    private long bids = 1;
    private long noticed = 1;
    private double chargedBids = 1;

    private @Nullable Plan plan;
    private long replanMillis;

    Pace(Terms campaign, long startNanos, long windowNanos, Map<BiddingHours.Schedule, BiddingHours> knownHours) {
        this.campaign = campaign;
        fromMillis = Math.max(startNanos, campaign.startNanos()) / NANOS_PER_MILLI;
        windowMillis = windowNanos / NANOS_PER_MILLI;
        LocalDate day = campaign.dayAt(startNanos);
        long midnightMillis = campaign.startOfDayNanos(day.plusDays(1)) / NANOS_PER_MILLI;
        endMillis = campaign.endNanos() / NANOS_PER_MILLI;
        endsToday = endMillis < midnightMillis;
        hours = knownHours.computeIfAbsent(
                new BiddingHours.Schedule(
                        campaign.startOfDayNanos(day) / NANOS_PER_MILLI,
                        midnightMillis,
                        isFlight() ? endMillis : midnightMillis,
                        campaign.zoneRules(),
                        List.of()),
                BiddingHours::new);
    }

    void count(boolean getsNotice, long costNanoUsd) {
        bids++;
        noticed += getsNotice ? 1 : 0;
        chargedBids += getsNotice ? (double) costNanoUsd / (double) campaign.bidCost() : 0;
    }

    /** {@code budgetNanoUsd} is what both budgets left at the start. */
    double plannedNanoUsd(long budgetNanoUsd, long nanos) {
        long millis = nanos / NANOS_PER_MILLI;
        if (endsToday) {
            return (double) budgetNanoUsd * (double) (millis - fromMillis) / (double) (endMillis - fromMillis);
        }
        if (plan == null || millis >= replanMillis) {
            var results = new WinRates(
                    (double) noticed / (double) bids, Math.min(1, chargedBids / (double) noticed), NOTICE_MILLIS);
            plan = new Plan(
                    hours, new Plan.Basis(fromMillis, 0, budgetNanoUsd, campaign.totalBudget(), results, windowMillis));
            replanMillis = millis + REPLAN_MILLIS;
        }
        return (double) plan.plannedNanoUsd(millis);
    }

    private boolean isFlight() {
        return campaign.pacing().equals("flight");
    }
}
