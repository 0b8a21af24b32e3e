package org.tamberlane.campaign;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Converts between dollars, in which auctions are held, and the currency that one exchange is bid in. A floor is rounded up
 * and a price down, both to a whole <em>step</em> of that currency. So a price meets a floor in dollars just if it does there, and
 * a deal's agreed price comes back as it was stated. Reused by one thread.
 */
public final class Conversion {
    /** The most that is bid, or read in a notice: a million units. */
    public static final long MOST_CPM_NANOS = 1_000_000_000_000_000L;

    /** In billionths of a unit. */
    public static final long USUAL_STEP = 1000;

    private static final long IMPRESSIONS_PER_PRICE = 1000;
    private static final long MILLION = 1_000_000;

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

    public long ratePicoUsd() {
        return rate;
    }

    /** What is bid for a price in dollars, in billionths of the exchange's currency. */
    public long bidNanos(long nanoUsd) {
        return currency == Currencies.USD ? nanoUsd : Rates.scaleDown(nanoUsd, Rates.OF_DOLLAR, rate) / step * step;
    }

    /** What the bid for a price in dollars reserves: the cost of a win at that bid, which is less by its rounding. */
    public long mostCostNanoUsd(long cpmNanoUsd, long multiplierMillionths) {
        return costNanos(bidNanos(cpmNanoUsd), multiplierMillionths, rate);
    }

    /** The price in dollars whose bid is this one's, rounded down to a multiple of an exchange's own step, and to the most that is bid. */
    public long roundedDown(long nanoUsd, long stepNanos) {
        long nanos = bidNanos(nanoUsd);
        return stepNanos <= step && nanos <= MOST_CPM_NANOS
                ? nanoUsd
                : floorNanoUsd(Math.min(nanos, MOST_CPM_NANOS) / stepNanos * stepNanos, currency);
    }

    /** The same, rounded up. */
    public long roundedUp(long nanoUsd, long stepNanos) {
        return stepNanos <= step
                ? nanoUsd
                : floorNanoUsd(Math.ceilDiv(bidNanos(nanoUsd), stepNanos) * stepNanos, currency);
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

    /** What a win at this price is billed at, in billionths of the price's currency. */
    public static long billNanos(long cpmNanos, long multiplierMillionths) {
        return costNanos(cpmNanos, multiplierMillionths, Rates.OF_DOLLAR);
    }

    /** A thousandth of the price for each impression billed, times the rate. It is exact until it is rounded up, and at most {@link Rates#LARGEST}. */
    public static long costNanos(long cpmNanos, long multiplierMillionths, long ratePicos) {
        boolean isOne = multiplierMillionths == MILLION;
        long times = isOne ? 1 : multiplierMillionths;
        long product = cpmNanos * times;
        if (Math.multiplyHigh(cpmNanos, times) == 0 && product >= 0) {
            long converted =
                    ratePicos == Rates.OF_DOLLAR ? product : Rates.scaleUp(product, ratePicos, Rates.OF_DOLLAR);
            if (converted < Rates.LARGEST) {
                // Rounding up after each of two divisions is the same as rounding up once.
                return isOne
                        ? Math.ceilDiv(converted, IMPRESSIONS_PER_PRICE)
                        : Math.ceilDiv(converted, IMPRESSIONS_PER_PRICE * MILLION);
            }
        }
        return BigDecimal.valueOf(cpmNanos, 3)
                .multiply(BigDecimal.valueOf(multiplierMillionths, 6))
                .multiply(BigDecimal.valueOf(ratePicos, Rates.DECIMALS))
                .setScale(0, RoundingMode.CEILING)
                .min(BigDecimal.valueOf(Rates.LARGEST))
                .longValueExact();
    }
}
