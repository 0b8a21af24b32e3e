package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.util.Comparator;

/** The key of a report's row, in the order in which rows are listed. */
record DayAndName(LocalDate day, String name) implements Comparable<DayAndName> {
    private static final Comparator<DayAndName> ORDER =
            Comparator.comparing(DayAndName::day).thenComparing(DayAndName::name);

    @Override
    public int compareTo(DayAndName other) {
        return ORDER.compare(this, other);
    }
}
