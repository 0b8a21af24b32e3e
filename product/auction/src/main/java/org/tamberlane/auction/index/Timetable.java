package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Schedule;
import org.tamberlane.auction.rules.Zones;

/** Says which of the campaigns are outside their flight or hours for all of a minute. Any thread may use it. */
final class Timetable {
    private static final long MINUTE_MILLIS = 60_000;
    private static final int ROW_WORDS = 1 + Schedule.WORDS;

    private static final class Minute {
        final long startMillis;
        final long[] idleSlots;

        Minute(long startMillis, long[] idleSlots) {
            this.startMillis = startMillis;
            this.idleSlots = idleSlots;
        }
    }

    /** For each campaign that has a schedule, its slot and then the schedule. */
    private final long[] rows;

    private volatile Minute latest = new Minute(-1, new long[0]);

    Timetable(SlotTable table) {
        var words = new LongArrayList();
        for (int slot = 0; slot < table.rowLengths.length; slot++) {
            int clause =
                    table.has(slot) ? CampaignRules.find(Audience.SCHEDULE, table.page(slot), table.row(slot)) : -1;
            if (clause >= 0) {
                words.add(slot);
                words.addElements(words.size(), table.page(slot), clause, Schedule.WORDS);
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
            if (!Schedule.meetsMinute(rows, row + 1, startMillis, zones)) {
                Slots.append(idle, (int) rows[row]);
            }
        }
        return idle.toLongArray();
    }
}
