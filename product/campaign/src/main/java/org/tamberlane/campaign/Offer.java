package org.tamberlane.campaign;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a campaign that a bidder needs.
 *
 * @param bidCpm the most that it bids for a thousand impressions, with at most six decimals so that one costs whole nano-dollars
 * @param zoneName only a name, so that a node that lacks the zone can still store the offer
 * @param startTime the first moment of the flight
 * @param endTime the first moment after the flight
 * @param seats by exchange, each in place of that exchange's own
 */
public record Offer(
        String id,
        Money bidCpm,
        String zoneName,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Targeting targeting,
        List<Creative> creatives,
        Pricing pricing,
        SortedMap<String, String> seats) {
    public static final SortedMap<String, String> NO_SEATS = Collections.emptySortedMap();

    public Offer(
            String id,
            Money bidCpm,
            String zoneName,
            @Nullable Instant startTime,
            @Nullable Instant endTime,
            Targeting targeting,
            List<Creative> creatives) {
        this(id, bidCpm, zoneName, startTime, endTime, targeting, creatives, Pricing.FIXED, NO_SEATS);
    }

    public Offer(
            String id,
            Money bidCpm,
            ZoneId timeZone,
            @Nullable Instant startTime,
            @Nullable Instant endTime,
            Targeting targeting,
            List<Creative> creatives) {
        this(id, bidCpm, timeZone.getId(), startTime, endTime, targeting, creatives);
    }

    public Offer withDetails(Targeting newTargeting, List<Creative> newCreatives) {
        return new Offer(id, bidCpm, zoneName, startTime, endTime, newTargeting, newCreatives, pricing, seats);
    }

    /** Without its <em>details</em>, which are its targeting, creatives, modifiers and seats. */
    public Offer outline() {
        return withDetails(Targeting.EVERYTHING, List.of())
                .withModifiers(List.of())
                .withSeats(NO_SEATS);
    }

    public Offer withPricing(Pricing newPricing) {
        return new Offer(id, bidCpm, zoneName, startTime, endTime, targeting, creatives, newPricing, seats);
    }

    public Offer withModifiers(List<Pricing.Modifier> modifiers) {
        return withPricing(pricing.withModifiers(modifiers));
    }

    public Offer withSeats(SortedMap<String, String> newSeats) {
        return new Offer(id, bidCpm, zoneName, startTime, endTime, targeting, creatives, pricing, newSeats);
    }

    /** With only the part of its flight that lies within another, which may be none. */
    public Offer within(@Nullable Instant start, @Nullable Instant end) {
        Instant later = start == null || (startTime != null && startTime.isAfter(start)) ? startTime : start;
        Instant earlier = end == null || (endTime != null && endTime.isBefore(end)) ? endTime : end;
        return new Offer(id, bidCpm, zoneName, later, earlier, targeting, creatives, pricing, seats);
    }

    public Offer withEndTime(@Nullable Instant newEnd) {
        return new Offer(id, bidCpm, zoneName, startTime, newEnd, targeting, creatives, pricing, seats);
    }

    public Offer withZone(String newZoneName) {
        return new Offer(id, bidCpm, newZoneName, startTime, endTime, targeting, creatives, pricing, seats);
    }

    /** By this node's rules, so not for replicated state. Throws if this node lacks the zone. */
    public ZoneRules zoneRules() {
        return TimeZones.rules(zoneName);
    }

    /** The most that one impression can cost. */
    public long bidCostNanoUsd() {
        return bidCpm.nanoUsd() / 1000;
    }

    /** The most that one impression can take of a budget. */
    public long bidGrossNanoUsd() {
        return Fees.grossNanoUsd(pricing.fees().packed(), bidCostNanoUsd(), Fees.ONE_IMPRESSION);
    }

    public Offer withFees(Fees fees) {
        return withPricing(pricing.withFees(fees));
    }

    public Offer withBidCpm(Money newCpm) {
        return new Offer(id, newCpm, zoneName, startTime, endTime, targeting, creatives, pricing, seats);
    }
}
