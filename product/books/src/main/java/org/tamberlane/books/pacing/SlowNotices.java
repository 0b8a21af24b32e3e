package org.tamberlane.books.pacing;

import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.state.SlowHabit;

/**
 * What a campaign's open bids would cost if their notices were only slow. {@link WinRates} takes a bid as lost after a
 * few seconds of silence, but that is known only once it has lapsed. So every open bid may yet be charged at the rate
 * that the lapsed ones allow, and pacing lets that pass the plan only by a margin.
 *
 * @param chargedShare the most of the open bids' money that the day's results let us expect to be charged
 * @param openNanoUsd the day's bids that have had no notice and have not lapsed
 * @param marginNanoUsd how much of that charge need not fit the plan
 */
record SlowNotices(double chargedShare, double openNanoUsd, double marginNanoUsd) {
    /** A plan of so few holds can't wait for one to pass. One that is twice as long risks a quarter of its money. */
    private static final double FEWEST_HOLDS = 4;

    /** Enough for a campaign that wins one bid in twenty to keep to its plan from the start. */
    private static final int MOST_TRUST = 12;

    static SlowNotices of(DayMoney money, BiddingHours hours, PlanMark mark) {
        double bid = (double) money.bid();
        double owed = (double) money.owed();
        double won = money.won();
        // Final losses may come sooner than the wins, so only those count that would have lapsed by now.
        double biddingMillis = Math.max(money.holdMillis(), (double) mark.biddingMillisAt(money.wallMillis()));
        double losses = Math.max(0, (double) money.resolved() - won);
        double lost = (double) money.lapsed() + losses * (1 - money.holdMillis() / biddingMillis);
        double chargedShare = (owed + bid) / (won + bid + lost) / trust(money, mark);

        double openMillis = hours.millisLeftAt(money.openedMillis());
        double planMillis = Math.max(1, openMillis + hours.laterTraffic());
        double goal = Math.min((double) money.budget(), (double) money.total() * openMillis / planMillis);
        // Where notices are prompt, the open bids have lost. They stand for one hold of the plan, and for a burst.
        double usual = mark.perMilli() * money.holdMillis() + 2 * Throttle.LEAD_SHARE * goal;
        double haste = Math.min(1, FEWEST_HOLDS * money.holdMillis() / planMillis);
        return new SlowNotices(chargedShare, (double) money.open(), usual + goal * haste * haste);
    }

    /**
     * Little has lapsed in a day's first two holds, so the share would be far too high for a campaign that loses most
     * of its bids. Each prompt win divides it further meanwhile, unless its wins have often been slow. One that
     * lost most of its bids the day before need not show that again.
     */
    private static double trust(DayMoney money, PlanMark mark) {
        AwaitedWins awaited = money.awaited();
        long fewestWins = SlowHabit.PROMPT_WINS_PER_SLOW * awaited.slowWins();
        if (awaited.wins() <= fewestWins) {
            return 1;
        }
        double lapsingMillis = Math.max(1, (double) mark.biddingMillisAt(money.wallMillis()) - money.holdMillis());
        double today = money.wins() > fewestWins ? (double) money.wins() + 1 : 1;
        double earned = Math.max(today, awaited.earlierNanoUsdPerWin() / (double) money.bid());
        return Math.clamp(money.holdMillis() / lapsingMillis, 1, Math.min(earned, MOST_TRUST));
    }

    /** What the open bids count for against the plan. It is negative while the margin covers them. */
    double excessNanoUsd() {
        return chargedShare * openNanoUsd - marginNanoUsd;
    }
}
