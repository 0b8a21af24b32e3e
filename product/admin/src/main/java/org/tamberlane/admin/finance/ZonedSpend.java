package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.wins.WinRow;

/** Sums the win log by the dates of its bids in one time zone, as an exchange's invoice does. */
final class ZonedSpend {
    /** They are all in memory until the scan ends. */
    private static final int MOST_LINES = 200_000;

    private record Owners(String advertiser, OrderOfDays order) {}

    private final ReportHeap heap;
    private final Grouping grouping;
    private final Zone zone;
    private final long fromMillis;
    private final long untilMillis;
    private final Predicate<String> isAskedAdvertiser;
    private final Map<String, Owners> ownersByCampaign = new HashMap<>();
    private final Map<DayAndName, Sum> sums = new TreeMap<>();

    ZonedSpend(Grouping grouping, Zone zone, DayRange range, Predicate<String> isAskedAdvertiser, ReportHeap heap) {
        this.heap = heap;
        this.grouping = grouping;
        this.zone = zone;
        this.fromMillis = zone.startMillis(range.first());
        this.untilMillis = zone.startMillis(range.last().plusDays(1));
        this.isAskedAdvertiser = isAskedAdvertiser;
    }

    /** Throws a {@link Problem} if wins that are asked for may have expired, as a total would then be short unnoticed. */
    void add(Shard shard) throws IOException {
        var isFirst = new AtomicBoolean(true);
        shard.scanWins(0, (_, win) -> {
            // Only now can no more expire unread. The newest wins never do, so there is always a first.
            if (isFirst.getAndSet(false)) {
                requireKept(shard);
            }
            long bidMillis = win.bid().timeMillis();
            if (bidMillis >= fromMillis && bidMillis < untilMillis && win.timing() != WinRow.Timing.UNVERIFIED) {
                add(win, ownersByCampaign.computeIfAbsent(win.campaign(), id -> ownersOf(shard, id)));
            }
        });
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
            LocalDate first = zone.dateAt(keptFromMillis).plusDays(1);
            throw new Problem(
                            Problem.Status.GONE,
                            "from must be " + first
                                    + " or later, as time_zone reads wins, and older ones have passed win_retention")
                    .about("from");
        }
    }

    private void add(WinRow win, Owners owners) {
        if (!isAskedAdvertiser.test(owners.advertiser())) {
            return;
        }
        String name = switch (grouping.by()) {
            case CAMPAIGN -> win.campaign();
            case ADVERTISER -> owners.advertiser();
            case ORDER -> owners.order().on(LocalDate.ofEpochDay(win.recorded().day()));
            case EXCHANGE -> win.bid().exchange();
            case NOTHING -> "";
        };
        LocalDate period = grouping.firstDay(zone.dateAt(win.bid().timeMillis()));
        sums.merge(new DayAndName(period, name), Sum.of(win.totals()), Sum::plus);
        if (sums.size() > MOST_LINES) {
            throw Problem.invalid(
                    "time_zone",
                    "gives at most " + MOST_LINES + " lines; ask for fewer days, one advertiser or a group");
        }
        heap.cover(sums.size());
    }

    private static Owners ownersOf(Shard shard, String campaign) {
        return shard.read(books -> {
            CampaignBook book =
                    Objects.requireNonNull(books.state().campaignsById().get(campaign));
            return new Owners(book.terms().advertiser(), book.orderOfDays());
        });
    }

    void send(Call call) throws IOException {
        List<String> columns = new ArrayList<>(grouping.columns());
        columns.addAll(Sum.INVOICE_COLUMNS);
        Table table = call.tableOfNames(columns);
        for (Map.Entry<DayAndName, Sum> line : sums.entrySet()) {
            DayAndName key = line.getKey();
            if (grouping.by() != Grouping.By.NOTHING) {
                table.text(grouping.by() == Grouping.By.ORDER && key.name().isEmpty() ? null : key.name());
            }
            if (grouping.by() == Grouping.By.CAMPAIGN) {
                table.text(
                        Objects.requireNonNull(ownersByCampaign.get(key.name())).advertiser());
            }
            line.getValue().writeInvoice(table.text(grouping.periodName(key.day())));
        }
        table.finish();
    }
}
