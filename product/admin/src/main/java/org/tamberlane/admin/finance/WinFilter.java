package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Query;
import org.tamberlane.admin.shard.Shard;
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

        /** A date begins first at UTC+14. */
        long earliestMillis() {
            return isDay ? TimeUnit.HOURS.toMillis(24 * value - 14) : value;
        }

        Predicate<WinRow> before(int daysLater) {
            return isDay
                    ? win -> win.recorded().day() < value + daysLater
                    : win -> win.bid().timeMillis() < value;
        }
    }

    private WinFilter() {}

    /** Throws a {@link Problem} if the query names a start, and wins from then on may have expired. */
    static void requireKept(Query query, Shard shard) throws IOException {
        OptionalLong startMillis = Stream.concat(
                        query.parsed("from", BOUND, Bound::parse).stream(),
                        query.day("day").map(day -> new Bound(true, day.toEpochDay())).stream())
                .mapToLong(Bound::earliestMillis)
                .max();
        OptionalLong expiredUntil = startMillis.isEmpty() ? OptionalLong.empty() : shard.winsExpiredUntilMillis();
        if (expiredUntil.isPresent() && startMillis.getAsLong() <= expiredUntil.getAsLong()) {
            throw new Problem(
                            Problem.Status.GONE,
                            "wins until " + Instant.ofEpochMilli(expiredUntil.getAsLong())
                                    + " may have passed win_retention; start later, or name no start for all that are kept")
                    .about(query.text("from").isPresent() ? "from" : "day");
        }
    }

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
