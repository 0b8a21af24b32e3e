package org.tamberlane.books.pacing;

/**
 * What a campaign's bids are expected to bring. Amounts are what the bids reserved.
 *
 * @param share the share of bid money that wins
 * @param paidShare the share of that which is charged
 * @param openNanoUsd the bids that have had no notice and have not lapsed
 * @param youngNanoUsd those of them that were made in the last {@link #YOUNG_MILLIS}
 * @param unheardNanoUsd those of them that have won, and whose notices are still to come
 * @param overdueNanoUsd with no win yet, the bids that are too old for one by its exchanges' delays
 */
public record AwaitedWins(
        Basis basis,
        double share,
        double paidShare,
        double openNanoUsd,
        double youngNanoUsd,
        double unheardNanoUsd,
        double overdueNanoUsd) {
    /** Three times as long as a typical notice takes. */
    static final long YOUNG_MILLIS = 8_000;

    static final AwaitedWins BEFORE_ANY_BID = new AwaitedWins(Basis.NO_WIN, 1, 1, 0, 0, 0, 0);

    /** What the estimate rests on. */
    public enum Basis {
        /** Its wins, or those of its exchanges, have been watched for a whole hold. */
        KNOWN,
        /** They have not, so more may come at ages that no bid has reached. Those so far were prompt. */
        NEW_AND_PROMPT,
        NEW_AND_SLOW,
        /** It has had no win of late. Only bids that have lapsed count as lost. */
        NO_WIN,
        /** The same, and its wins stopped suddenly. */
        CHANGED
    }

    /** The share of bid money that is charged. */
    public double chargedShare() {
        return share * paidShare;
    }

    boolean hasRecentWins() {
        return basis != Basis.NO_WIN && basis != Basis.CHANGED;
    }

    /** The same estimate if at least this share wins, and the further wins are all still to come. */
    AwaitedWins atLeast(double leastShare) {
        if (leastShare <= share) {
            return this;
        }
        double more = Math.max(0, openNanoUsd - unheardNanoUsd) * (leastShare - share) / (1 - share);
        return new AwaitedWins(
                basis, leastShare, paidShare, openNanoUsd, youngNanoUsd, unheardNanoUsd + more, overdueNanoUsd);
    }

    /** The same after more bids, or after notices if the amounts are negative. */
    AwaitedWins plus(double open, double unheard) {
        return new AwaitedWins(
                basis,
                share,
                paidShare,
                Math.max(0, openNanoUsd + open),
                Math.max(0, youngNanoUsd + open),
                Math.max(0, unheardNanoUsd + unheard),
                overdueNanoUsd);
    }

    /** With those of another billing window, which has this share of the bids. */
    AwaitedWins and(AwaitedWins other, double part) {
        return new AwaitedWins(
                part > 0.5 ? other.basis : basis,
                share + part * (other.share - share),
                paidShare + part * (other.paidShare - paidShare),
                openNanoUsd + other.openNanoUsd,
                youngNanoUsd + other.youngNanoUsd,
                unheardNanoUsd + other.unheardNanoUsd,
                overdueNanoUsd + other.overdueNanoUsd);
    }
}
