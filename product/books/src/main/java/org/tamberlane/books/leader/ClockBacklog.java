package org.tamberlane.books.leader;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.TimeCommand.WallTime;
import org.tamberlane.books.state.WallClock;

/**
 * Each replica's latest clock report, until it is logged.
 *
 * <p>Books that await the time believe the reports that they have, and after an outage take the old ones for fresh. A
 * replica that was given that time would lose the outage. So the new reports then wait until they can replace a majority
 * at once, led by one that can show the gap, or until the old ones have fallen silent.
 */
final class ClockBacklog {
    private final WallClock clock;
    private final Map<String, WallTime> byReplica = new LinkedHashMap<>();
    private boolean booksMayBelieveOldReports;

    ClockBacklog(WallClock clock) {
        this.clock = clock;
    }

    void add(WallTime time) {
        byReplica.put(time.replica(), time);
    }

    void afterOutage() {
        booksMayBelieveOldReports = clock.awaitsTime();
    }

    /** The next entry's reports. */
    List<WallTime> take() {
        List<WallTime> reports = new ArrayList<>(byReplica.values());
        if (booksMayBelieveOldReports && clock.awaitsTime() && clock.hearsAny()) {
            if (reports.stream().noneMatch(this::canShowGap)
                    || reports.size() <= reports.getLast().members().size() / 2) {
                return List.of();
            }
            reports.sort(Comparator.comparing(time -> !canShowGap(time)));
        }
        booksMayBelieveOldReports = false;
        byReplica.clear();
        return reports;
    }

    private boolean canShowGap(WallTime time) {
        return clock.hears(time.replica());
    }
}
