package org.tamberlane.campaign;

/**
 * Converts between dollars, in which auctions are held, and the currency that one exchange is bid in. A floor is rounded up
 * and a price down, both to a whole <em>step</em> of that currency. So a price meets a floor in dollars just if it does there, and
 * a deal's agreed price comes back as it was stated. Reused by one thread.
 */
public final class Conversion {
    /** The most that is bid, or read in a notice: a million units. */
    public static final long MOST_CPM_NANOS = 1_000_000_000_000_000L;

    /** In billionths of a unit. */
    private static final long USUAL_STEP = 1000;

    private Rates rates = Rates.NONE;
    private int currency;
    private long rate = Rates.OF_DOLLAR;
    private long step = USUAL_STEP;

    /** False if the currency to bid in has no rate. */
    @SuppressWarnings("ReferenceEquality")
    public boolean start(Rates inForce, int bidCurrency) {
        if (rates != inForce) { // Storing a reference costs a collector's barrier.
            rates = inForce;
        }
        currency = bidCurrency;
        rate = rates.of(currency);
        step = USUAL_STEP;
        // Two steps must differ in whole nano-dollars, as millionths of a rupiah would not.
        while (rate != Rates.MISSING && rate < Rates.OF_DOLLAR / step) {
            step *= 10;
        }
        return rate != Rates.MISSING;
    }

    /** What is bid for a price in dollars, in billionths of the exchange's currency. */
    public long bidNanos(long nanoUsd) {
        return currency == Currencies.USD ? nanoUsd : Rates.scaleDown(nanoUsd, Rates.OF_DOLLAR, rate) / step * step;
    }

    /** What the bid for a price in dollars is worth, which is less by its rounding. */
    public long worthNanoUsd(long nanoUsd) {
        return currency == Currencies.USD ? nanoUsd : Rates.scaleUp(bidNanos(nanoUsd), rate, Rates.OF_DOLLAR);
    }

    /** Whether the bid is above zero, and no more than a notice can state. */
    public boolean canBid(long nanoUsd) {
        long nanos = bidNanos(nanoUsd);
        return nanos > 0 && nanos <= MOST_CPM_NANOS;
    }

    public boolean changesNothing(int floorCurrency) {
        return floorCurrency == Currencies.USD && currency == Currencies.USD;
    }

    public boolean hasRate(int floorCurrency) {
        return rates.of(floorCurrency) != Rates.MISSING;
    }

    /** The least price in dollars whose bid meets a floor. */
    public long floorNanoUsd(long nanos, int floorCurrency) {
        if (nanos <= 0) {
            return nanos;
        }
        long leastBid = Math.ceilDiv(Rates.scaleUp(nanos, rates.of(floorCurrency), rate), step) * step;
        return leastBid >= Rates.LARGEST ? Rates.LARGEST : Rates.scaleUp(leastBid, rate, Rates.OF_DOLLAR);
    }

    /** A win's cost is the share of its reservation that its bill is of its bid. So it needs no rate, and passes the one only if it passes the other. */
    public static long costNanoUsd(long reservedNanoUsd, long billedNanos, long bidNanos) {
        return Rates.scaleUp(reservedNanoUsd, billedNanos, bidNanos);
    }
}
