package org.tamberlane.books.pacing;

/**
 * What a plan assumes where there is no evidence yet. Bids that lose then look just like bids that win and are told of
 * late, so each figure here trades a lead in one case for a lag in the other. See journal/win-estimator.md.
 */
final class Caution {
    /** On a new exchange, at least this share wins. Below it a day's plan would bid most of its budget at once. */
    private static final double LEAST_SHARE = 0.043;

    /** If that exchange is slow, a plan of this many holds takes every bid as won. A longer one risks far less. */
    private static final double RISKIEST_HOLDS = 11;

    /** A plan of this many can't wait for one to pass. */
    private static final double FEWEST_HOLDS = 4;

    /** Without a win, so many bids count as lost: a campaign that wins one in a hundred may need them for its first. */
    private static final double TRIAL_BIDS = 300;

    /** They may all have won, so they are worth at most this share of what is left, or the next if they are overdue. */
    private static final double TRIAL_SHARE = 0.011;

    private static final double OVERDUE_SHARE = 0.1;

    /** A plan of this length or less lets out enough by itself, and gets no trial bids. */
    private static final double SHORT_PLAN_MILLIS = 5_000_000;

    private Caution() {}

    static AwaitedWins applyTo(DayMoney money, BiddingHours hours) {
        AwaitedWins awaited = money.awaited();
        double planMillis = Math.max(1, hours.millisLeftAt(money.openedMillis()) + hours.laterTraffic());
        double holds = planMillis / money.holdMillis();
        return switch (awaited.basis()) {
            case KNOWN, CHANGED -> awaited;
            case NEW_AND_PROMPT -> atLeast(money, LEAST_SHARE);
            case NEW_AND_SLOW ->
                atLeast(
                        money,
                        Math.max(LEAST_SHARE, Math.min(Math.pow(RISKIEST_HOLDS / holds, 2), holds / FEWEST_HOLDS - 1)));
            case NO_WIN -> {
                double left = (double) Math.max(0, Math.min(money.budget(), money.total()) - money.owed());
                double risked = left * Math.max(0, 1 - SHORT_PLAN_MILLIS / planMillis);
                double worth = Math.clamp(awaited.overdueNanoUsd(), TRIAL_SHARE * risked, OVERDUE_SHARE * risked);
                double silent = Math.max(0, awaited.openNanoUsd() - awaited.youngNanoUsd());
                double trial = Math.min(silent, Math.min(worth, TRIAL_BIDS * (double) money.bid()));
                yield awaited.plus(0, -trial * awaited.share());
            }
        };
    }

    /** To a replica that has just started every exchange is new, but the day's totals still bound the share. */
    private static AwaitedWins atLeast(DayMoney money, double share) {
        double bid = (double) money.bid();
        double least = money.won() / ((double) money.used() + bid);
        double most = (money.won() + bid) / (money.won() + bid + (double) money.lapsed());
        return money.awaited().atLeast(Math.min(most, Math.max(least, share)));
    }
}
