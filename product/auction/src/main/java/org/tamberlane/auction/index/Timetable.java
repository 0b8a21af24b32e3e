package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Schedule;
import org.tamberlane.auction.rules.Zones;

/** Says which of the campaigns are outside their flight or hours for all of a minute. Any thread may use it. */
final class Timetable {
    private static final long MINUTE_MILLIS = 60_000;
    private static final int HOURS = 1 + Schedule.FLIGHT_WORDS;
    private static final int ROW_WORDS = HOURS + Schedule.HOURS_WORDS;

    private static final class Minute {
        final long startMillis;
        final long[] idleSlots;

        Minute(long startMillis, long[] idleSlots) {
            this.startMillis = startMillis;
            this.idleSlots = idleSlots;
        }
    }

    /** For each campaign that has a schedule, its slot, its flight, and its hours or zeros. */
    private final long[] rows;

    private volatile Minute latest = new Minute(-1, new long[0]);

    Timetable(SlotTable table) {
        var words = new LongArrayList();
        for (int slot = 0; slot < table.rowLengths.length; slot++) {
            if (!table.has(slot)) {
                continue;
            }
            long[] page = table.page(slot);
            int flight = CampaignRules.flight(table.row(slot));
            int hours = CampaignRules.find(Audience.HOURS, page, table.row(slot));
            if (hours >= 0 || !Schedule.isInFlight(page, flight, Long.MIN_VALUE, Long.MAX_VALUE - 1)) {
                int end = words.size() + ROW_WORDS;
                words.add(slot);
                words.addElements(words.size(), page, flight, Schedule.FLIGHT_WORDS);
                words.addElements(words.size(), page, Math.max(0, hours), hours < 0 ? 0 : Schedule.HOURS_WORDS);
                words.size(end);
            }
        }
        rows = words.toLongArray();
    }

    /** Sparse {@link Slots}, worked out by the first request of each minute that needs them. */
    long[] idleSlots(long wallMillis) {
        long startMillis = wallMillis - Math.floorMod(wallMillis, MINUTE_MILLIS);
        Minute minute = latest;
        if (minute.startMillis != startMillis) {
            minute = new Minute(startMillis, findIdle(startMillis));
            latest = minute;
        }
        return minute.idleSlots;
    }

    private long[] findIdle(long startMillis) {
        var zones = new Zones();
        var idle = new LongArrayList();
        for (int row = 0; row < rows.length; row += ROW_WORDS) {
            if (!Schedule.isInFlight(rows, row + 1, startMillis + MINUTE_MILLIS - 1, startMillis)
                    || (rows[row + HOURS] != 0 && !Schedule.hasHour(rows, row + HOURS, startMillis, zones))) {
                Slots.append(idle, (int) rows[row]);
            }
        }
        return idle.toLongArray();
    }
}
