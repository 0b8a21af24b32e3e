package org.tamberlane.books.report;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * The order under which reports show a campaign's days. A joining leaves out those whose lines may already be final.
 *
 * @param name empty if it has none
 * @param firstDay an epoch day
 */
public record OrderOfDays(String name, int firstDay) {
    private static final ZoneOffset LAST_ZONE_ON_EARTH = ZoneOffset.ofHours(-12);

    /** No group's line is final from this date on, as a new campaign could still spend on it. */
    public static LocalDate earliestDateOnEarth(Instant now) {
        return LocalDate.ofInstant(now, LAST_ZONE_ON_EARTH);
    }

    /** Empty for none. */
    public String on(LocalDate day) {
        return day.toEpochDay() < firstDay ? "" : name;
    }
}
