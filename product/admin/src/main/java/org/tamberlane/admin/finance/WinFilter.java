package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Query;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.codec.CampaignCodec;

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
            return isDay ? win -> win.recorded().day() < value + daysLater : win -> win.timeMillis() < value;
        }
    }

    private WinFilter() {}

    /** Throws a {@link Problem} if the query names a start, and wins that it asks for may have expired. */
    static void requireKept(Call call, Shard shard) throws IOException {
        Query query = call.query();
        Optional<Bound> start = bounds(query, "from").max(Comparator.comparingLong(Bound::earliestMillis));
        OptionalLong expiredUntil = start.isEmpty() ? OptionalLong.empty() : shard.winsExpiredUntilMillis();
        if (expiredUntil.isPresent()
                && start.get().earliestMillis() <= expiredUntil.getAsLong()
                && hadWins(call, shard, start.get(), expiredUntil.getAsLong())) {
            throw new Problem(
                            Problem.Status.GONE,
                            "wins until " + Instant.ofEpochMilli(expiredUntil.getAsLong())
                                    + " may have passed win_retention; start later, or name no start for all that are kept")
                    .about(query.text("from").isPresent() ? "from" : "day");
        }
    }

    private static Stream<Bound> bounds(Query query, String end) {
        return Stream.concat(
                query.parsed(end, BOUND, Bound::parse).stream(),
                query.day("day").map(day -> new Bound(true, day.toEpochDay())).stream());
    }

    /** Whether the books have such wins on a day that had begun by that time, or can't tell. */
    private static boolean hadWins(Call call, Shard shard, Bound start, long untilMillis) {
        Query query = call.query();
        long lastDay = bounds(query, "to")
                .filter(Bound::isDay)
                .mapToLong(Bound::value)
                .reduce(TimeUnit.MILLISECONDS.toDays(untilMillis) + 1, Math::min);
        var span = new Span(start, LocalDate.ofEpochDay(lastDay), untilMillis, query.text("exchange"));
        Predicate<String> isAsked = id -> query.text("campaign").map(id::equals).orElse(true);
        return new Shards(List.of(shard))
                .scan(
                        "",
                        (reports, id) -> reports.history(id)
                                .filter(history -> isAsked.test(id)
                                        && call.advertisers()
                                                .includes(history.today().advertiser()))
                                .map(history -> Map.entry(
                                        history,
                                        reports.packedCampaign(id)
                                                .map(each ->
                                                        each.outline().offer().zoneName()))))
                .flatMap(Optional::stream)
                .anyMatch(campaign -> span.hasWins(campaign.getKey(), campaign.getValue()));
    }

    /** The part of a range that has expired. */
    private record Span(Bound start, LocalDate lastDay, long untilMillis, Optional<String> exchange) {
        /** @param zone its present one, unless it is deleted */
        boolean hasWins(CampaignHistory history, Optional<String> zone) {
            LocalDate first = start.isDay
                    ? LocalDate.ofEpochDay(start.value)
                    : LocalDate.ofInstant(Instant.ofEpochMilli(start.value), ZoneOffset.ofHours(-12));
            if (first.isBefore(history.keptFrom())) {
                return true;
            }
            return history.spend(first, lastDay).stream()
                    .filter(day -> exchange.map(name -> day.totalsByExchange().containsKey(name))
                            .orElse(!day.totalsByExchange().isEmpty()))
                    .map(DaySpend::day)
                    .anyMatch(date -> zone.isEmpty() || overlaps(date, zonesSince(date, history, zone.get())));
        }

        private boolean overlaps(LocalDate date, List<Optional<Zone>> zones) {
            return zones.contains(Optional.empty())
                    || (zones.stream().anyMatch(zone -> zone.orElseThrow().startMillis(date) <= untilMillis)
                            && (start.isDay
                                    || zones.stream()
                                            .anyMatch(zone ->
                                                    zone.orElseThrow().startMillis(date.plusDays(1)) > start.value)));
        }

        /** A move takes effect only when a day ends. */
        private static List<Optional<Zone>> zonesSince(LocalDate date, CampaignHistory history, String present) {
            Set<String> names = new HashSet<>(Set.of(present));
            history.changes(date.minusDays(2), DayRange.ALL.last())
                    .forEach(change -> change.others()
                            .forEach(settings -> names.add(CampaignCodec.decodeOutline(settings.offer())
                                    .zoneName())));
            return names.stream().map(Zone::onThisNode).toList();
        }
    }

    /** The spans that may have rows which {@link #of} picks. */
    static Predicate<WinSpan> spansOf(Query query, boolean ofEvents) {
        List<Bound> starts = bounds(query, "from").toList();
        List<Bound> ends = bounds(query, "to").toList();
        return span -> (span.hasEvents() || !ofEvents)
                && starts.stream().allMatch(start -> (start.isDay ? span.mostDay() : span.mostMillis()) >= start.value)
                && ends.stream().allMatch(end -> (end.isDay ? span.leastDay() : span.leastMillis()) <= end.value);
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
