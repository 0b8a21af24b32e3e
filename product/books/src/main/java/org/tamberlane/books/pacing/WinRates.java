package org.tamberlane.books.pacing;

import org.tamberlane.books.command.PlanMark;

/**
 * What becomes of the money that a campaign bids. Until there is evidence, every bid is taken to win at its full price.
 *
 * @param noticedShare the share that gets a win or a final loss notice; the rest is held for the win window
 * @param priceShare the share of that which is charged
 * @param noticeMillis how long a notice takes
 */
public record WinRates(double noticedShare, double priceShare, double noticeMillis) {
    /** Money that a notice frees takes about this long to reach another request. */
    private static final double TURNAROUND_MILLIS = 500;

    /** No plan counts on a higher price to get more of its bid money charged than this. */
    private static final double MOST_HOPED_SHARE = 0.1;

    /** Counts one more bid as won in full, and as lost neither the young bids, a quarter as many stragglers, nor the awaited wins. */
    static WinRates of(DayMoney money, PlanMark mark) {
        double noticed = (double) money.resolved() + (double) money.bid();
        double lost = Math.max(0, (double) money.used() - (double) money.resolved() - 1.25 * money.young());
        double slow = Math.clamp(money.unheard() - money.awaited().share() * money.young(), 0, lost);
        double noticedShare = (noticed + slow) / (noticed + lost);
        double priceShare = Math.min(
                1,
                ((double) money.owed()
                                + (double) money.bid()
                                + slow * money.awaited().paidShare())
                        / (noticed + slow));
        // By Little's law. Late reports swell the young money, so the wait is capped at a typical notice's.
        double waitMillis = noticedShare * priceShare * money.young() / Math.max(1, mark.perMilli());
        return new WinRates(
                money.isPriceSteered() ? atHighestPrice(noticedShare, priceShare, money) : noticedShare,
                priceShare,
                Math.min(waitMillis, AwaitedWins.YOUNG_MILLIS / 3.0));
    }

    /**
     * A low price wins few bids, but it can rise when the hold begins to bind, so its plan need not hurry. The share is taken to
     * grow in proportion to the price.
     */
    private static double atHighestPrice(double noticedShare, double priceShare, DayMoney money) {
        double rise = (double) money.bid()
                * (double) money.wins()
                * money.awaited().paidShare()
                / (double) (money.owed() + 1);
        return Math.max(noticedShare, Math.min(noticedShare * rise, Math.min(1, MOST_HOPED_SHARE / priceShare)));
    }

    double chargedShare() {
        return noticedShare * priceShare;
    }

    /** Bidding all that is free for so long leaves this share of a budget unspent. */
    record Round(double millis, double unspentShare) {}

    /** The wait for lost bids sets the pace, unless nearly all have a notice. Then the wait for notices does. */
    Round round(double holdMillis) {
        double lostMillis = (1 - noticedShare) * holdMillis;
        double refundMillis = noticedShare * (1 - priceShare) * (noticeMillis + TURNAROUND_MILLIS);
        return lostMillis >= refundMillis
                ? new Round(holdMillis, (1 - noticedShare) / (1 - noticedShare + chargedShare()))
                : new Round((lostMillis + refundMillis) / (1 - chargedShare()), 1 - chargedShare());
    }
}
