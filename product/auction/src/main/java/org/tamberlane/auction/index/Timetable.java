package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.tamberlane.auction.rules.Schedule;

/** Says which of a {@link Run}'s campaigns are outside their flight or hours for all of a minute. Any thread may use it. */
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

    /** For each campaign that has a schedule, by slot: its zone's number and its slot in one word, and then the schedule. */
    private final long[] rows;

    private final List<ZoneRules> zones = new ArrayList<>();
    private volatile Minute latest = new Minute(-1, new long[0]);

    Timetable(Run<?> run) {
        var words = new LongArrayList();
        var numbers = new IdentityHashMap<ZoneRules, Integer>();
        for (int n = 0; n < run.size(); n++) {
            IndexedCampaign<?> campaign = run.inSlotOrder(n);
            int schedule = campaign.rules.scheduleStart();
            if (schedule >= 0) {
                long zone = numbers.computeIfAbsent(campaign.rules.zone, each -> {
                    zones.add(each);
                    return zones.size() - 1;
                });
                words.add(zone << Integer.SIZE | campaign.slot);
                words.addElements(words.size(), campaign.rules.words, schedule, Schedule.WORDS);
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
        int[] hours = zones.stream()
                .mapToInt(zone -> Schedule.hourOfWeek(zone, startMillis))
                .toArray();
        var idle = new LongArrayList();
        for (int row = 0; row < rows.length; row += ROW_WORDS) {
            if (!Schedule.meetsFlight(rows, row + 1, startMillis, startMillis + MINUTE_MILLIS)
                    || !Schedule.hasHour(rows, row + 1, hours[(int) (rows[row] >>> Integer.SIZE)])) {
                Slots.append(idle, (int) rows[row]);
            }
        }
        return idle.toLongArray();
    }
}
