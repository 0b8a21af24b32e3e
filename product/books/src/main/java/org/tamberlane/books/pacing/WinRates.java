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
    /** Notices may be slow, so silence is believed only by degrees. It takes this long to show that 5% have one. */
    static final long LEARNING_MILLIS = 60_000;

    /** Money that a notice frees takes about this long to reach another request. */
    private static final double TURNAROUND_MILLIS = 500;

    /** Counts one more bid as won in full, and as lost neither the young bids nor a quarter as many stragglers. */
    static WinRates of(DayMoney money, PlanMark mark) {
        double noticed = (double) money.resolved() + (double) money.bid();
        double lost = Math.max(0, (double) money.used() - (double) money.resolved() - 1.25 * (double) money.young());
        double slow = Math.min(lost, money.awaited().slowNanoUsd());
        double noticedShare =
                Math.max((noticed + slow) / (noticed + lost), doubt(mark.biddingMillisAt(money.wallMillis())));
        double priceShare = Math.min(1, ((double) money.owed() + (double) money.bid()) / noticed);
        // By Little's law. Late reports swell the young money, so the wait is capped at a typical notice's.
        double waitMillis = noticedShare * priceShare * (double) money.young() / Math.max(1, mark.perMilli());
        return new WinRates(noticedShare, priceShare, Math.min(waitMillis, DayMoney.YOUNG_MILLIS / 3.0));
    }

    /** The least share that is believed to get a notice after so much bidding. */
    private static double doubt(long biddingMillis) {
        return Math.pow(0.05, (double) biddingMillis / LEARNING_MILLIS);
    }

    double chargedShare() {
        return noticedShare * priceShare;
    }

    /** The money bid whose fate is still open: the young bids, and older ones for as long as silence is doubted. */
    double undecided(DayMoney money) {
        double bid = (double) money.bid();
        return Math.max(0, (double) money.used() + bid - ((double) money.resolved() + bid) / noticedShare);
    }

    /** What the day has been charged, and will be for the bids that were made. */
    double expectedNanoUsd(DayMoney money) {
        return (double) money.owed() + chargedShare() * undecided(money);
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
