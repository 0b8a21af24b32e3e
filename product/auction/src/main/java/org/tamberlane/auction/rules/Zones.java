package org.tamberlane.auction.rules;

import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Numbers the time zones, so that a row can name one. An instance tells their hours without garbage, for one thread. */
public final class Zones {
    private static final int HOURS_PER_WEEK = 168;
    private static final long MILLIS_PER_HOUR = 3_600_000;
    private static final int EPOCH_HOUR_OF_WEEK = 72; // 1970 began on a Thursday

    private static final List<ZoneRules> ALL = new CopyOnWriteArrayList<>();

    /** Three words a zone: from when and until when an offset holds, and the offset, all in milliseconds. */
    private long[] spans = {};

    static synchronized int number(ZoneRules zone) {
        if (!ALL.contains(zone)) {
            ALL.add(zone);
        }
        return ALL.indexOf(zone);
    }

    /** From 0, for the first hour of Monday. */
    public int hourOfWeek(int zone, long epochMillis) {
        int at = 3 * zone;
        if (at >= spans.length || epochMillis < spans[at] || epochMillis >= spans[at + 1]) {
            findSpan(ALL.get(zone), Instant.ofEpochMilli(epochMillis), at);
        }
        return Math.floorMod(
                Math.floorDiv(epochMillis + spans[at + 2], MILLIS_PER_HOUR) + EPOCH_HOUR_OF_WEEK, HOURS_PER_WEEK);
    }

    private void findSpan(ZoneRules rules, Instant time, int at) {
        spans = at < spans.length ? spans : Arrays.copyOf(spans, at + 3);
        ZoneOffsetTransition last = rules.previousTransition(time.plusMillis(1));
        ZoneOffsetTransition next = rules.nextTransition(time);
        spans[at] = last == null ? Long.MIN_VALUE : 1000 * last.toEpochSecond();
        spans[at + 1] = next == null ? Long.MAX_VALUE : 1000 * next.toEpochSecond();
        spans[at + 2] = 1000L * rules.getOffset(time).getTotalSeconds();
    }
}
