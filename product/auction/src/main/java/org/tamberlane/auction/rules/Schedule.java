package org.tamberlane.auction.rules;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import org.tamberlane.campaign.Offer;

/** When a campaign may bid, as the body of one of the {@link Clauses}: its start, its end and a bitmap of the week's hours. */
public final class Schedule {
    public static final int WORDS = 5;

    /** Stands in for the zone of a campaign that names no hours. */
    static final ZoneRules ANY_ZONE = ZoneOffset.UTC.getRules();

    private static final int FIRST_HOURS_WORD = 2;
    private static final int HOURS_PER_WEEK = 168;
    private static final long SECONDS_PER_HOUR = 3600;
    private static final int EPOCH_HOUR_OF_WEEK = 72; // 1970 began on a Thursday

    private Schedule() {}

    /** Writes nothing for a campaign that may always bid. */
    static void write(int code, Offer offer, Clauses out) {
        Instant start = offer.startTime();
        Instant end = offer.endTime();
        List<Integer> hours = offer.targeting().hoursOfWeek();
        if (start == null && end == null && hours.isEmpty()) {
            return;
        }
        int clause = out.open(code, 0);
        out.add(start == null ? Long.MIN_VALUE : start.toEpochMilli());
        out.add(end == null ? Long.MAX_VALUE : end.toEpochMilli());
        for (int word = 0; word < WORDS - FIRST_HOURS_WORD; word++) {
            long bits = hours.isEmpty() ? -1 : 0;
            for (int hour : hours) {
                bits |= hour / Long.SIZE == word ? 1L << hour : 0;
            }
            out.add(bits);
        }
        out.close(clause);
    }

    /** Whether it holds both now and at the latest time at which the ad may be shown. */
    static boolean allows(long[] words, int from, ZoneRules zone, Opportunity opportunity) {
        long latestMillis = opportunity.latestShowingMillis;
        return opportunity.wallMillis >= words[from]
                && latestMillis < words[from + 1]
                && (words[from + WORDS - 1] == -1 // which has bits past the week's end only if every hour is allowed
                        || (hasHour(words, from, opportunity.hourOfWeek(zone))
                                && (latestMillis == opportunity.wallMillis
                                        || hasHour(words, from, hourOfWeek(zone, latestMillis)))));
    }

    /** Whether any of a span of time lies in the flight. */
    public static boolean meetsFlight(long[] words, int from, long startMillis, long endMillis) {
        return endMillis > words[from] && startMillis < words[from + 1];
    }

    public static boolean hasHour(long[] words, int from, int hour) {
        return (words[from + FIRST_HOURS_WORD + hour / Long.SIZE] >>> hour & 1) != 0;
    }

    /** From 0, for the first hour of Monday. */
    public static int hourOfWeek(ZoneRules zone, long epochMillis) {
        Instant time = Instant.ofEpochMilli(epochMillis);
        long localSeconds = time.getEpochSecond() + zone.getOffset(time).getTotalSeconds();
        return Math.floorMod(Math.floorDiv(localSeconds, SECONDS_PER_HOUR) + EPOCH_HOUR_OF_WEEK, HOURS_PER_WEEK);
    }
}
