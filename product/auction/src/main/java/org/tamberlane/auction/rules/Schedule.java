package org.tamberlane.auction.rules;

import java.time.Instant;
import java.util.List;
import org.tamberlane.campaign.Offer;

/** When a campaign may bid, as one of the {@link Clauses}: its zone, its start, its end and a bitmap of the week's hours. */
public final class Schedule {
    /** With the header. */
    public static final int WORDS = 6;

    private static final int START = 1;
    private static final int END = 2;
    private static final int HOURS = 3;

    /** Stands in for the zone of a campaign that names no hours. */
    private static final int ALL_HOURS = -1;

    private Schedule() {}

    /** Writes nothing for a campaign that may always bid. */
    static void write(int code, Offer offer, Clauses out) {
        Instant start = offer.startTime();
        Instant end = offer.endTime();
        List<Integer> hours = offer.targeting().hoursOfWeek();
        if (start == null && end == null && hours.isEmpty()) {
            return;
        }
        int clause = out.open(code, hours.isEmpty() ? ALL_HOURS : Zones.number(offer.zoneRules()));
        out.add(start == null ? Long.MIN_VALUE : start.toEpochMilli());
        out.add(end == null ? Long.MAX_VALUE : end.toEpochMilli());
        for (int word = 0; word < WORDS - HOURS; word++) {
            long bits = 0;
            for (int hour : hours) {
                bits |= hour / Long.SIZE == word ? 1L << hour : 0;
            }
            out.add(bits);
        }
        out.close(clause);
    }

    /** Whether it holds both now and at the latest time at which the ad may be shown. */
    static boolean allows(long[] words, int clause, Opportunity opportunity) {
        long nowMillis = opportunity.wallMillis;
        long latestMillis = opportunity.imp.latestShowingMillis(nowMillis);
        return nowMillis >= words[clause + START]
                && latestMillis < words[clause + END]
                && hasHour(words, clause, nowMillis, opportunity.zones)
                && hasHour(words, clause, latestMillis, opportunity.zones);
    }

    /** Whether it holds for any of the minute that starts then. */
    public static boolean meetsMinute(long[] words, int clause, long startMillis, Zones zones) {
        return startMillis + 60_000 > words[clause + START]
                && startMillis < words[clause + END]
                && hasHour(words, clause, startMillis, zones);
    }

    private static boolean hasHour(long[] words, int clause, long epochMillis, Zones zones) {
        int zone = Clauses.operand(words[clause]);
        if (zone == ALL_HOURS) {
            return true;
        }
        int hour = zones.hourOfWeek(zone, epochMillis);
        return (words[clause + HOURS + hour / Long.SIZE] >>> hour & 1) != 0;
    }
}
