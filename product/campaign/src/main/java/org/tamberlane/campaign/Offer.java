package org.tamberlane.campaign;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a campaign that a bidder needs.
 *
 * @param bidCpm the price of a thousand impressions, with at most six decimals so that one costs whole nano-dollars
 * @param startTime the first moment of the flight
 * @param endTime the first moment after the flight
 */
public record Offer(
        String id,
        Money bidCpm,
        ZoneId timeZone,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Targeting targeting,
        List<Creative> creatives) {

    /** The most that one impression can cost. */
    public long bidCostNanos() {
        return bidCpm.nanos() / 1000;
    }

    public boolean inFlight(long epochMillis) {
        return (startTime == null || epochMillis >= startTime.toEpochMilli())
                && (endTime == null || epochMillis < endTime.toEpochMilli());
    }
}
