package org.tamberlane.auction.rules;

import java.time.Instant;
import java.util.List;
import org.tamberlane.campaign.Offer;

/**
 * When a campaign may bid. Its flight is two words of its row, the start and the end. Its hours, if it names any, are one of
 * the {@link Clauses}, whose operand is its zone and whose body is a bitmap of the week's hours.
 */
public final class Schedule {
    public static final int FLIGHT_WORDS = 2;

    /** With the header. */
    public static final int HOURS_WORDS = 4;

    /** One zone moves its clocks by half an hour. */
    private static final long SHORTEST_HOUR_MILLIS = 1_800_000;

    private Schedule() {}

    static void setFlight(long[] words, int flight, Offer offer) {
        Instant start = offer.startTime();
        Instant end = offer.endTime();
        words[flight] = start == null ? Long.MIN_VALUE : start.toEpochMilli();
        words[flight + 1] = end == null ? Long.MAX_VALUE : end.toEpochMilli();
    }

    static void writeHours(int code, Offer offer, Clauses out) {
        List<Integer> hours = offer.targeting().hoursOfWeek();
        if (hours.isEmpty()) {
            return;
        }
        int clause = out.open(code, Zones.number(offer.zoneRules()));
        for (int word = 0; word < HOURS_WORDS - 1; word++) {
            long bits = 0;
            for (int hour : hours) {
                bits |= hour / Long.SIZE == word ? 1L << hour : 0;
            }
            out.add(bits);
        }
        out.close(clause);
    }

    /** Whether the flight has begun at one time and has not ended at another. */
    public static boolean isInFlight(long[] words, int flight, long begunAtMillis, long notEndedAtMillis) {
        return begunAtMillis >= words[flight] && notEndedAtMillis < words[flight + 1];
    }

    /** Whether the hours hold from now until the imp expires, and at a time of display after that. */
    static boolean hasHours(long[] words, int clause, Opportunity opportunity) {
        long expiryMillis = opportunity.wallMillis + 1000L * opportunity.imp.expirySeconds;
        for (long millis = opportunity.wallMillis; millis < expiryMillis; millis += SHORTEST_HOUR_MILLIS) {
            if (!hasHour(words, clause, millis, opportunity.zones)) {
                return false;
            }
        }
        return hasHour(words, clause, expiryMillis, opportunity.zones)
                && hasHour(words, clause, opportunity.latestShowingMillis, opportunity.zones);
    }

    public static boolean hasHour(long[] words, int clause, long epochMillis, Zones zones) {
        int hour = zones.hourOfWeek(Clauses.operand(words[clause]), epochMillis);
        return (words[clause + 1 + hour / Long.SIZE] >>> hour & 1) != 0;
    }
}
