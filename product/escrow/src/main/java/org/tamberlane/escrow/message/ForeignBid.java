package org.tamberlane.escrow.message;

/**
 * A bid as its exchange saw it, if that was not in dollars.
 *
 * @param costNanos what a win at the price bid is billed at, in billionths of the currency
 */
public record ForeignBid(int currency, long costNanos) {
    public static final ForeignBid NONE = new ForeignBid(0, 0);

    static ForeignBid of(int currency, long costNanos) {
        return currency == 0 && costNanos == 0 ? NONE : new ForeignBid(currency, costNanos);
    }

    public boolean exists() {
        return currency != 0 || costNanos != 0;
    }
}
