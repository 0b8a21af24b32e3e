package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.util.Optional;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Query;

/** The dates from {@code first} to {@code last}, both included. */
record DayRange(LocalDate first, LocalDate last) {
    static final DayRange ALL = new DayRange(LocalDate.of(0, 1, 1), LocalDate.of(9999, 12, 31));

    /** From the parameters {@code from} and {@code to}; empty if both are absent. */
    static Optional<DayRange> of(Query query) {
        Optional<LocalDate> from = query.day("from");
        Optional<LocalDate> to = query.day("to");
        if (from.isEmpty() && to.isEmpty()) {
            return Optional.empty();
        }
        var range = new DayRange(from.orElse(ALL.first), to.orElse(ALL.last));
        if (range.last.isBefore(range.first)) {
            throw Problem.invalid("to", "must not be before from");
        }
        return Optional.of(range);
    }

    static DayRange from(LocalDate first) {
        return new DayRange(first, ALL.last);
    }

    boolean contains(LocalDate day) {
        return !day.isBefore(first) && !day.isAfter(last);
    }
}
