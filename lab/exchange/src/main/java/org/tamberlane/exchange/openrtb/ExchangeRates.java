package org.tamberlane.exchange.openrtb;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;

/**
 * The rates that a cluster may have during a run. With them a bid in another currency is judged and recorded in dollars,
 * so that the audit can hold the books to the exact cost of each bill.
 */
public record ExchangeRates(List<Rate> rates) {
    public static final ExchangeRates NONE = new ExchangeRates(List.of());

    private static final long CENT_CPM_NANO_USD = 10_000;

    /** Dollars for one unit. */
    public record Rate(String currency, BigDecimal dollars) {}

    /** From entries such as EUR=1.08. */
    public static ExchangeRates parse(List<String> entries) {
        return new ExchangeRates(entries.stream()
                .map(entry -> {
                    if (!entry.matches("[A-Z]{3}=(?=.*[1-9])\\d+(\\.\\d+)?")) {
                        throw new UserError("--rates takes entries such as EUR=1.08, not " + entry);
                    }
                    return new Rate(entry.substring(0, 3), new BigDecimal(entry.substring(4)));
                })
                .toList());
    }

    /** The inside of a request's {@code cur}. */
    public String accepted() {
        return Stream.concat(Stream.of("USD"), rates.stream().map(Rate::currency))
                .distinct()
                .collect(Collectors.joining("\",\"", "\"", "\""));
    }

    /** The price of one impression, at a CPM of whole cents, that rounds down to this bid at one of the rates. Zero if there is none. */
    public long nanoUsd(String currency, long bidNanos) {
        if (currency.equals("USD")) {
            return bidNanos;
        }
        for (Rate rate : rates) {
            long least = rate.dollars
                    .multiply(BigDecimal.valueOf(bidNanos))
                    .setScale(0, RoundingMode.CEILING)
                    .longValue();
            long price = Math.ceilDiv(least, CENT_CPM_NANO_USD) * CENT_CPM_NANO_USD;
            if (rate.currency.equals(currency)
                    && BigDecimal.valueOf(price)
                                    .divide(rate.dollars, 0, RoundingMode.FLOOR)
                                    .longValue()
                            == bidNanos) {
                return price;
            }
        }
        return 0;
    }

    /** An amount times a fraction. */
    public static long share(long amount, long part, long whole, RoundingMode rounding) {
        return amount == whole
                ? part
                : BigDecimal.valueOf(amount)
                        .multiply(BigDecimal.valueOf(part))
                        .divide(BigDecimal.valueOf(whole), 0, rounding)
                        .longValueExact();
    }
}
