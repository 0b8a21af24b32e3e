package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.wins.WinRow;

/**
 * Sums the win log, for what the books keep no totals of: creatives, hours, and the dates of one time zone. With a zone it dates
 * wins by their bids, as an exchange's invoice does. Without one it goes by budget days, and so sums to the books' own figures.
 */
final class LoggedSpend {
    /** They are all in memory until the scan ends. */
    private static final int MOST_LINES = 200_000;

    private static final int CAMPAIGNS_PER_READ = 10_000;

    private static final ZoneOffset EASTERNMOST = ZoneOffset.ofHours(14);

    private record Owners(String advertiser, OrderOfDays order, LocalDate today) {}

    /** The parts that the grouping lacks are empty, or zero. */
    private record Key(LocalDate period, long hourMillis, String name, String campaign, String creative) {
        static final Comparator<Key> ORDER = Comparator.comparing(Key::period)
                .thenComparingLong(Key::hourMillis)
                .thenComparing(Key::name)
                .thenComparing(Key::campaign)
                .thenComparing(Key::creative);
    }

    private final ReportHeap heap;
    private final Grouping grouping;
    private final @Nullable Zone zone;
    private final DayRange range;
    private final boolean onlyCurrentDays;
    private final long fromMillis;
    private final long untilMillis;
    private final Predicate<String> isAskedAdvertiser;
    private final Map<String, Owners> ownersByCampaign = new HashMap<>();
    private final Map<Key, Sum> sums = new TreeMap<>(Key.ORDER);

    /** With no range, it shows the current day or month: the zone's, or else each campaign's. */
    LoggedSpend(
            Grouping grouping,
            Optional<Zone> zone,
            Optional<DayRange> asked,
            Instant now,
            Predicate<String> isAskedAdvertiser,
            ReportHeap heap) {
        this.heap = heap;
        this.grouping = grouping;
        this.zone = zone.orElse(null);
        this.isAskedAdvertiser = isAskedAdvertiser;
        LocalDate today =
                zone.map(each -> each.dateAt(now.toEpochMilli())).orElse(OrderOfDays.earliestDateOnEarth(now));
        range = asked.orElse(DayRange.from(grouping.firstDay(today)));
        onlyCurrentDays = zone.isEmpty() && asked.isEmpty() && !grouping.isMonthly();
        fromMillis = zone.map(each -> each.startMillis(range.first()))
                .orElse(range.first().atStartOfDay().toInstant(EASTERNMOST).toEpochMilli());
        untilMillis =
                zone.map(each -> each.startMillis(range.last().plusDays(1))).orElse(Long.MAX_VALUE);
    }

    /** Throws a {@link Problem} if wins that are asked for may have expired, as a total would then be short unnoticed. */
    void add(Shard shard) throws IOException {
        var isFirst = new AtomicBoolean(true);
        var creatives = new CreativeIds(shard);
        shard.scanWins(0, spansInRange(shard), (_, row) -> {
            // Only now can no more expire unread. The newest wins never do, so there is always a first.
            if (isFirst.getAndSet(false)) {
                requireKept(shard);
            }
            if (!row.isAddition() && isInRange(row) && row.timing() != WinRow.Timing.UNVERIFIED) {
                Owners owners = ownersByCampaign.computeIfAbsent(row.campaign(), id -> ownersOf(shard, id));
                if (isAskedAdvertiser.test(owners.advertiser)
                        && (!onlyCurrentDays || row.day().equals(owners.today))) {
                    add(keyOf(row, owners, creatives), row);
                }
            }
        });
    }

    private Predicate<WinSpan> spansInRange(Shard shard) {
        if (zone != null) {
            return span -> span.mostMillis() >= fromMillis && span.leastMillis() < untilMillis;
        }
        long first = onlyCurrentDays ? earliestCurrentDay(shard) : range.first().toEpochDay();
        return span ->
                span.mostDay() >= first && span.leastDay() <= range.last().toEpochDay();
    }

    private static long earliestCurrentDay(Shard shard) {
        int count = shard.read(books -> books.state().campaigns().size());
        return IntStream.iterate(0, from -> from < count, from -> from + CAMPAIGNS_PER_READ)
                .mapToLong(from -> shard.read(books ->
                        books.state().campaigns().subList(from, Math.min(count, from + CAMPAIGNS_PER_READ)).stream()
                                .mapToLong(book -> book.today().epochDay())
                                .reduce(Long.MAX_VALUE, Math::min)))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private boolean isInRange(WinRow row) {
        return zone != null
                ? row.timeMillis() >= fromMillis && row.timeMillis() < untilMillis
                : onlyCurrentDays || range.contains(row.day());
    }

    private void requireKept(Shard shard) throws IOException {
        OptionalLong expiredUntil = shard.winsExpiredUntilMillis();
        if (expiredUntil.isEmpty()) {
            return;
        }
        // The retention may have been shorter when they expired.
        long keptFromMillis = Math.max(
                expiredUntil.getAsLong(),
                shard.read(books -> books.reports().wallMillis()
                        - books.state().timeline().settings().winRetentionMillis()));
        if (fromMillis < keptFromMillis) {
            LocalDate last = zone != null
                    ? zone.dateAt(keptFromMillis)
                    : LocalDate.ofInstant(Instant.ofEpochMilli(keptFromMillis), EASTERNMOST);
            throw new Problem(
                            Problem.Status.GONE,
                            "from must be " + last.plusDays(1) + " or later, as " + parameter()
                                    + " reads wins, and older ones have passed win_retention")
                    .about("from");
        }
    }

    /** The one that calls for this report. */
    private String parameter() {
        return zone != null ? "time_zone" : "group_by";
    }

    private Key keyOf(WinRow row, Owners owners, CreativeIds creatives) {
        String name = switch (grouping.by()) {
            case CAMPAIGN -> row.campaign();
            case ADVERTISER -> owners.advertiser();
            case ORDER -> owners.order().on(row.day());
            case EXCHANGE -> row.bid().exchange();
            case NOTHING -> "";
        };
        return new Key(
                grouping.firstDay(zone != null ? zone.dateAt(row.timeMillis()) : row.day()),
                grouping.byHour()
                        ? timeAt(row.timeMillis())
                                .truncatedTo(ChronoUnit.HOURS)
                                .toInstant()
                                .toEpochMilli()
                        : 0,
                name,
                grouping.byCreative() ? row.campaign() : "",
                grouping.byCreative() ? creatives.of(row) : "");
    }

    private OffsetDateTime timeAt(long millis) {
        Instant time = Instant.ofEpochMilli(millis);
        return time.atOffset(zone == null ? ZoneOffset.UTC : zone.rules().getOffset(time));
    }

    private void add(Key key, WinRow row) {
        sums.merge(key, Sum.of(row.totals()), Sum::plus);
        if (sums.size() > MOST_LINES) {
            throw Problem.invalid(
                    parameter(),
                    "gives at most " + MOST_LINES + " lines; ask for fewer days, one advertiser or a group");
        }
        heap.cover(sums.size());
    }

    private static Owners ownersOf(Shard shard, String campaign) {
        return shard.read(books -> {
            CampaignBook book =
                    Objects.requireNonNull(books.state().campaignsById().get(campaign));
            return new Owners(
                    book.terms().advertiser(), book.orderOfDays(), book.today().date());
        });
    }

    void send(Call call) throws IOException {
        List<String> columns = new ArrayList<>(grouping.columns());
        columns.addAll(Sum.INVOICE_COLUMNS);
        Table table = call.tableOfNames(columns);
        for (Map.Entry<Key, Sum> line : sums.entrySet()) {
            write(line.getKey(), table);
            line.getValue().writeInvoice(table);
        }
        table.finish();
    }

    private void write(Key key, Table table) throws IOException {
        Grouping.By by = grouping.by();
        if (by != Grouping.By.NOTHING) {
            table.text(by == Grouping.By.ORDER && key.name.isEmpty() ? null : key.name);
        }
        if (by == Grouping.By.CAMPAIGN) {
            table.text(Objects.requireNonNull(ownersByCampaign.get(key.name)).advertiser());
        }
        if (grouping.byCreative()) {
            (by == Grouping.By.CAMPAIGN ? table : table.text(key.campaign))
                    .text(key.creative.isEmpty() ? null : key.creative);
        }
        table.text(grouping.periodName(key.period));
        if (grouping.byHour()) {
            table.text(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(timeAt(key.hourMillis)));
        }
    }
}
