package org.tamberlane.books.pacing;

import org.tamberlane.campaign.Fees;

/**
 * Finds the price at which one campaign spends its plan while it bids on every match. The throttle hides how many more matches
 * there are, so the campaign is kept within its lead, where nothing holds it back: its pace says which way the price is wrong,
 * and the lead that it has taken says for how long it was. Speeds are changes of the price's logarithm in a minute. See
 * journal/paced-prices.md.
 */
final class PriceController {
    /** For each whole plan by which the pace is off. */
    private static final double PACE_SPEED = 0.1;

    /** The share of its lead that a campaign should have taken, and the speed for each whole lead that it is off. */
    private static final double AIMED_LEAD = 0.4;

    private static final double LEAD_SPEED = 0.1;

    /** More, once it has taken all: the throttle then keeps its pace right however high the price is. */
    private static final double THROTTLED_SPEED = 0.15;

    /** Lost bids may hold this share of the unspent money. */
    private static final double MOST_HELD = 0.85;

    private static final double HELD_SPEED = 0.2;
    private static final double MOST_SPEED = 0.25;

    /** The price moves at only this share of its speed while chance can explain the pace, to three standard errors. */
    private static final double CALM_SHARE = 0.3;

    private static final double TELLING_ERRORS = 3;
    private static final double MEMORY_MILLIS = 180_000;
    private static final double MINUTE_MILLIS = 60_000;

    private double price;
    private Throttles.Progress last;

    /** A fading sum of what was spent beyond the plan, and its variance if wins come by chance. */
    private double excess;

    private double variance;

    PriceController(long priceNanoUsd, Throttles.Progress progress) {
        price = (double) priceNanoUsd;
        last = progress;
    }

    long next(Throttles.Progress now, long leastNanoUsd, long mostNanoUsd, Fees fees) {
        double millis = (double) (now.money().wallMillis() - last.money().wallMillis());
        double planned = millis * Math.min(now.planPerMilli(), last.planPerMilli());
        if (planned > 0 && now.money().openedMillis() == last.money().openedMillis()) {
            double beyond = now.money().expected() - last.money().expected() - planned;
            double win = price
                    + (double) (Fees.grossNanoUsd(fees.packed(), (long) price, Fees.ONE_IMPRESSION) - (long) price);
            double fading = Math.exp(-millis / MEMORY_MILLIS);
            excess = fading * excess + beyond;
            variance = fading * fading * variance + planned * win;
            price *= Math.exp(speed(now, beyond / planned) * Math.min(1, millis / MINUTE_MILLIS));
        }
        last = now;
        price = Math.clamp(price, (double) leastNanoUsd, (double) mostNanoUsd);
        return Math.round(price);
    }

    private double speed(Throttles.Progress now, double paceError) {
        DayMoney money = now.money();
        if (money.awaited().basis() == AwaitedWins.Basis.CHANGED) {
            // The throttle counts its bids as won until it knows better, which must not take the price lower still.
            return PACE_SPEED;
        }
        double leadError = Math.clamp(now.leadUsed(), 0, 1) - AIMED_LEAD;
        double throttled = Math.max(0, leadError) / (1 - AIMED_LEAD);
        double byPlan = -PACE_SPEED * paceError - LEAD_SPEED * leadError - THROTTLED_SPEED * throttled * throttled;
        double unspent = (double) Math.max(1, Math.min(money.budget(), money.total()) - money.owed());
        double byHold = HELD_SPEED * Math.log((double) (money.awaiting() + 1) / unspent / MOST_HELD);
        double surprise = excess * excess / variance / (TELLING_ERRORS * TELLING_ERRORS);
        double share = Math.clamp(Math.max(surprise, throttled), CALM_SHARE, 1);
        // Only wins show that a price is high enough. Without any, the lead is taken by bids that may all have lost.
        double least = money.awaited().hasRecentWins() ? -MOST_SPEED : 0;
        return Math.clamp(Math.max(share * byPlan, byHold), least, MOST_SPEED);
    }
}
