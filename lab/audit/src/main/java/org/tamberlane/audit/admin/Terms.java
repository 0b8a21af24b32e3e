package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.tamberlane.campaign.TimeZones;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.Request;

/**
 * A campaign as its owner set it up, read from the admin API's JSON. It has the fields that the exchange's workloads
 * exercise. Money is in nano-dollars, {@code bidCost} is the price of one impression, and a campaign with no total budget has the largest one.
 */
public record Terms(
        String id,
        boolean active,
        String pacing,
        long dailyBudget,
        long totalBudget,
        long bidCost,
        ZoneId zone,
        long startNanos,
        long endNanos,
        Set<String> countries,
        Set<String> properties,
        Set<String> blockedProperties,
        Set<String> segments,
        Set<String> exchanges,
        Map<String, Creative> creativesById,
        List<GroupTerms> groups,
        FeeTerms fees) {

    public record Creative(String domain, Set<String> sizes, Set<String> categories) {
        public boolean fits(Request request, Request.Imp imp) {
            return !Collections.disjoint(sizes, imp.sizes())
                    && !request.blockedDomains().contains(domain)
                    && (request.blockedCategories().isEmpty() || !categories.isEmpty())
                    && Collections.disjoint(categories, request.blockedCategories());
        }
    }

    public static Terms from(JsonNode json) {
        return from(json, Map.of());
    }

    public static Terms from(JsonNode json, Map<String, GroupTerms> groupsByName) {
        JsonNode targeting = json.path("targeting");
        Map<String, Creative> creatives = new HashMap<>();
        for (JsonNode creative : json.path("creatives")) {
            creatives.put(
                    creative.path("id").asText(),
                    new Creative(
                            spelling(creative.path("domain").asText()),
                            texts(creative.path("sizes"), UnaryOperator.identity()),
                            texts(creative.path("categories"), UnaryOperator.identity())));
        }
        long totalBudget = json.hasNonNull("total_budget") ? Dollars.nanoUsd(json.get("total_budget")) : Long.MAX_VALUE;
        return new Terms(
                json.required("id").asText(),
                json.path("status").asText("active").equals("active"),
                json.path("pacing").asText("even"),
                Dollars.nanoUsd(json.required("daily_budget")),
                totalBudget,
                Math.ceilDiv(Dollars.nanoUsd(json.required("bid_cpm")), 1000),
                ZoneId.of(json.path("time_zone").asText("UTC")),
                nanos(json.path("start_time"), Long.MIN_VALUE),
                nanos(json.path("end_time"), Long.MAX_VALUE),
                texts(targeting.path("countries"), country -> country.toUpperCase(Locale.ROOT)),
                texts(targeting.path("properties"), Terms::spelling),
                texts(targeting.path("blocked_properties"), Terms::spelling),
                texts(targeting.path("segments"), UnaryOperator.identity()),
                texts(targeting.path("exchanges"), UnaryOperator.identity()),
                Map.copyOf(creatives),
                GroupTerms.namesOver(json)
                        .map(groupsByName::get)
                        .filter(Objects::nonNull)
                        .toList(),
                FeeTerms.from(json));
    }

    /** A domain or bundle in the spelling by which it is compared. */
    public static String spelling(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        return lower.startsWith("www.") ? lower.substring(4) : lower;
    }

    /** Whether the targeting takes in the request, and the price meets the slot's floor. */
    public boolean wants(Request request, Request.Imp imp) {
        String property = spelling(request.property());
        return bidCost >= imp.floorNanoUsd()
                && (exchanges.isEmpty()
                        || exchanges.contains(request.finalLosses() ? Target.FINAL_LOSSES : Target.DEFAULT))
                && (countries.isEmpty() || countries.contains(request.country()))
                && (properties.isEmpty() || properties.contains(property))
                && !blockedProperties.contains(property)
                && (segments.isEmpty() || !Collections.disjoint(segments, request.usableSegments()));
    }

    public boolean hasCreativeFor(Request request, Request.Imp imp) {
        for (Creative creative : creativesById.values()) {
            if (creative.fits(request, imp)) {
                return true;
            }
        }
        return false;
    }

    public boolean takes(Request request, Request.Imp imp) {
        return wants(request, imp) && hasCreativeFor(request, imp);
    }

    public boolean isPaced() {
        return !pacing.equals("asap");
    }

    public boolean isInFlight(long epochNanos) {
        return epochNanos >= startNanos && epochNanos < endNanos;
    }

    public ZoneRules zoneRules() {
        return zone instanceof ZoneOffset ? zone.getRules() : TimeZones.rules(zone.getId());
    }

    public LocalDate dayAt(long epochNanos) {
        Instant time = Instant.EPOCH.plusNanos(epochNanos);
        return LocalDate.ofInstant(time, zoneRules().getOffset(time));
    }

    public long startOfDayNanos(LocalDate day) {
        return TimeZones.at(day.atStartOfDay(), zoneRules()).toEpochSecond() * 1_000_000_000L;
    }

    private static long nanos(JsonNode time, long absent) {
        return time.isTextual()
                ? TimeUnit.MILLISECONDS.toNanos(Instant.parse(time.asText()).toEpochMilli())
                : absent;
    }

    private static Set<String> texts(JsonNode list, UnaryOperator<String> respell) {
        Set<String> texts = new HashSet<>();
        list.forEach(item -> texts.add(respell.apply(item.asText())));
        return Set.copyOf(texts);
    }
}
