package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.Request;

/**
 * What may take a campaign's price below its {@code bid_cpm}.
 *
 * @param leastPacedCost for one impression; the largest number under {@code fixed}
 */
public record PriceRules(
        long leastPacedCost, JsonNode modifiers, @Nullable FactorTable model) {
    private static final long CLOCK_ERROR_NANOS = 1_000_000_000;

    /** Empty if the campaign always bids its {@code bid_cpm}. */
    public static Optional<PriceRules> from(JsonNode campaign, Map<String, FactorTable> models) {
        boolean isFixed = campaign.path("bid_strategy").asText("fixed").equals("fixed");
        long least = campaign.has("min_bid_cpm") ? Dollars.nanoUsd(campaign.get("min_bid_cpm")) / 1000 : 1;
        return isFixed && !campaign.has("bid_modifiers") && !campaign.has("bid_model")
                ? Optional.empty()
                : Optional.of(new PriceRules(
                        isFixed ? Long.MAX_VALUE : least,
                        campaign.path("bid_modifiers"),
                        models.get(campaign.path("bid_model").asText())));
    }

    /** Whether a banner of this size may have been bid at this price, under a {@code bid_cpm} that costs so much. Prices are rounded down. */
    public boolean allow(long price, long bidCost, Terms campaign, Request request, String size, long epochNanos) {
        Factors factors = Factors.ONE;
        for (JsonNode modifier : modifiers) {
            factors = factors.times(of(modifier, request));
        }
        if (model != null) {
            factors = factors.times(model.find(facts(campaign, request, size, epochNanos - CLOCK_ERROR_NANOS))
                    .or(model.find(facts(campaign, request, size, epochNanos + CLOCK_ERROR_NANOS))));
        }
        return price > 0
                && (double) price > (double) Math.min(bidCost, leastPacedCost) * factors.least() - 1.001
                && (double) price < (double) bidCost * factors.most() + 0.001;
    }

    private static Factors of(JsonNode modifier, Request request) {
        Factors factors = Factors.of(modifier.required("factor").asDouble());
        for (Map.Entry<String, JsonNode> list : modifier.path("targeting").properties()) {
            Stream<String> values = list.getValue().valueStream().map(JsonNode::asText);
            Boolean isListed = switch (list.getKey()) {
                case "countries", "blocked_countries" -> values.anyMatch(request.country()::equals);
                case "properties" -> values.map(Terms::spelling).anyMatch(Terms.spelling(request.property())::equals);
                case "segments" -> values.anyMatch(request.usableSegments()::contains);
                case "exchanges" -> values.anyMatch(exchange(request)::equalsIgnoreCase);
                case "deals" -> false;
                default -> null;
            };
            if (isListed == null) {
                factors = factors.or(Factors.ONE);
            } else if (isListed == list.getKey().startsWith("blocked_")) {
                return Factors.ONE;
            }
        }
        return factors;
    }

    private static Map<String, String> facts(Terms campaign, Request request, String size, long epochNanos) {
        Instant instant = Instant.EPOCH.plusNanos(epochNanos);
        OffsetDateTime time = instant.atOffset(campaign.zoneRules().getOffset(instant));
        return Map.of(
                "property",
                Terms.spelling(request.property()),
                "country",
                request.country(),
                "format",
                "banner",
                "size",
                size,
                "exchange",
                exchange(request),
                "deal",
                "",
                "hour_of_week",
                Integer.toString(24 * (time.getDayOfWeek().getValue() - 1) + time.getHour()));
    }

    private static String exchange(Request request) {
        return request.finalLosses() ? Target.FINAL_LOSSES : Target.DEFAULT;
    }
}
