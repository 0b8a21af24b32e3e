package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Query;
import org.tamberlane.books.wins.WinRow;

/** Picks the wins that a query asks for. A date bounds the budget day, as in the spend report; a time bounds the bid. */
final class WinFilter {
    private static final String BOUND = "a date such as 2027-01-04, or a time such as 2027-01-04T09:00:00Z";

    /** An epoch day, or else a time in milliseconds. */
    private record Bound(boolean isDay, long value) {
        static Bound parse(String text) {
            // An offset's plus sign arrives as a space unless it was escaped.
            return text.contains(":")
                    ? new Bound(
                            false,
                            OffsetDateTime.parse(text.replace(' ', '+'))
                                    .toInstant()
                                    .toEpochMilli())
                    : new Bound(true, LocalDate.parse(text).toEpochDay());
        }

        /** A date and a time bound different things, so neither is before the other. */
        boolean isBefore(Bound other) {
            return isDay == other.isDay && value < other.value;
        }

        Predicate<WinRow> before(int daysLater) {
            return isDay
                    ? win -> win.recorded().day() < value + daysLater
                    : win -> win.bid().timeMillis() < value;
        }
    }

    private WinFilter() {}

    static Predicate<WinRow> of(Query query) {
        Optional<Bound> from = query.parsed("from", BOUND, Bound::parse);
        Optional<Bound> to = query.parsed("to", BOUND, Bound::parse);
        if (from.isPresent() && to.isPresent() && to.get().isBefore(from.get())) {
            throw Problem.invalid("to", "must not be before from");
        }
        return Stream.<Optional<Predicate<WinRow>>>of(
                        query.text("campaign").map(id -> win -> win.campaign().equals(id)),
                        query.text("exchange")
                                .map(name -> win -> win.bid().exchange().equals(name)),
                        query.day("day")
                                .map(LocalDate::toEpochDay)
                                .map(day -> win -> win.recorded().day() == day),
                        from.map(bound -> bound.before(0).negate()),
                        to.map(bound -> bound.before(1)))
                .flatMap(Optional::stream)
                .reduce(_ -> true, Predicate::and);
    }
}
