package org.tamberlane.exchange.openrtb;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.Json;

/**
 * The rates that a cluster may have during a run. With them a bid in another currency is judged and recorded in dollars,
 * so that the audit can hold the books to the exact cost of each bill.
 */
public record ExchangeRates(List<Rate> rates, Map<String, Long> nanoUsdByCampaign) {
    public static final ExchangeRates NONE = new ExchangeRates(List.of(), Map.of());

    /** Dollars for one unit. */
    public record Rate(String currency, BigDecimal dollars) {
        long bidNanos(long nanoUsd) {
            return BigDecimal.valueOf(nanoUsd)
                    .divide(dollars, 0, RoundingMode.FLOOR)
                    .longValue();
        }
    }

    /** From entries such as EUR=1.08. */
    public static ExchangeRates parse(List<String> entries) {
        return new ExchangeRates(
                entries.stream()
                        .map(entry -> {
                            if (!entry.matches("[A-Z]{3}=(?=.*[1-9])\\d+(\\.\\d+)?")) {
                                throw new UserError("--rates takes entries such as EUR=1.08, not " + entry);
                            }
                            return new Rate(entry.substring(0, 3), new BigDecimal(entry.substring(4)));
                        })
                        .toList(),
                Map.of());
    }

    /** With the prices of the campaigns that a record has saved. A bid does not say its rate: 4 euros are $4.32 at 1.08, and $4.36 at 1.09. */
    public ExchangeRates withPricesIn(Path record) {
        if (rates.isEmpty()) {
            return this;
        }
        Map<String, Long> prices = new HashMap<>();
        try (MappingIterator<JsonNode> campaigns = Json.MAPPER
                .readerFor(JsonNode.class)
                .readValues(record.resolve("campaigns.jsonl").toFile())) {
            campaigns.forEachRemaining(campaign -> prices.put(
                    campaign.get("id").asText(),
                    new BigDecimal(campaign.get("bid_cpm").asText())
                            .movePointRight(6)
                            .longValue()));
        } catch (IOException e) {
            throw new UserError("--rates needs the campaigns in the record: " + e.getMessage(), e);
        }
        return new ExchangeRates(rates, prices);
    }

    /** The inside of a request's {@code cur}. */
    public String accepted() {
        return Stream.concat(Stream.of("USD"), rates.stream().map(Rate::currency))
                .distinct()
                .collect(Collectors.joining("\",\"", "\"", "\""));
    }

    /** The campaign's price of one impression, if it rounds down to this bid at one of the rates, and otherwise zero. */
    public long nanoUsd(String currency, SeatBid bid) {
        if (currency.equals("USD")) {
            return bid.priceNanoUsd();
        }
        return rateOf(currency, bid).map(_ -> priceOf(bid)).orElse(0L);
    }

    /** What an amount in the bid's currency is worth at the bid's rate. */
    public long worthNanoUsd(String currency, SeatBid bid, long nanos) {
        return rateOf(currency, bid)
                .map(rate -> rate.dollars
                        .multiply(BigDecimal.valueOf(nanos))
                        .setScale(0, RoundingMode.CEILING)
                        .longValue())
                .orElse(nanos);
    }

    private Optional<Rate> rateOf(String currency, SeatBid bid) {
        return rates.stream()
                .filter(rate -> rate.currency.equals(currency) && rate.bidNanos(priceOf(bid)) == bid.priceNanoUsd())
                .findFirst();
    }

    private long priceOf(SeatBid bid) {
        return nanoUsdByCampaign.getOrDefault(String.valueOf(bid.cid()), 0L);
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
