package org.tamberlane.admin.finance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Reports;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.report.Refusals;

/** What campaigns have spent, and the notices that came too late to count. */
public record SpendRoutes(Shards shards) {
    private static final List<String> COLUMNS = Stream.concat(
                    Stream.of("campaign", "advertiser", "day"), Sum.COLUMNS.stream())
            .toList();

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/campaigns/{id}/spend", this::one, "day").scoped(),
                Route.get("/v1/spend", this::all, "from", "to", "advertiser", "group_by", "time_zone", "format")
                        .scoped(),
                Route.get("/v1/refused-notices", this::refusedNotices, "from", "to", "format"));
    }

    private void one(Call call) throws IOException {
        LocalDate day = call.query().day("day").orElse(null);
        CampaignHistory history =
                call.readCampaign(shards, call.id(), books -> books.reports().history(call.id()));
        DaySpend spend = day == null ? history.today() : history.spend(day).orElseThrow(() -> noRecord(day));
        var line = new ByteArrayOutputStream();
        var table = new Table(Table.Format.JSONL, COLUMNS, line, call.advertisers());
        write(spend, table);
        table.finish();
        call.reply().send(200, "application/json", line.toByteArray());
    }

    private static Problem noRecord(LocalDate day) {
        return new Problem(Problem.Status.NOT_FOUND, "the campaign has no record of the day " + day).about("day");
    }

    private void all(Call call) throws IOException {
        Optional<DayRange> asked = DayRange.of(call.query());
        Predicate<String> isAsked = call.askedAdvertisers()::includes;
        Grouping grouping = Grouping.of(call.query());
        Optional<Zone> zone = call.query()
                .parsed(
                        "time_zone",
                        "a zone such as America/New_York",
                        // A plus sign arrives as a space unless it was escaped.
                        name -> Zone.onThisNode(name.replace(' ', '+')).orElseThrow(IllegalArgumentException::new));
        shards.catchUp(call.seen());
        call.ticket().moveTo(Lane.DOWNLOAD, 0);
        var heap = new ReportHeap(call.ticket());
        Instant now = now(shards);
        if (zone.isPresent() || grouping.needsWinLog()) {
            var spend = new LoggedSpend(grouping, zone, asked, now, isAsked, heap);
            for (Shard shard : shards.all()) {
                spend.add(shard);
            }
            spend.send(call);
            return;
        }
        Optional<DayRange> range = asked.isEmpty() && grouping.isMonthly()
                ? Optional.of(DayRange.from(grouping.firstDay(OrderOfDays.earliestDateOnEarth(now))))
                : asked;
        // With only a last day, a campaign's lines are those of its kept days, but a group's total would be short.
        boolean isGrouped = grouping.by() != Grouping.By.CAMPAIGN;
        if (call.query().day("from").isPresent() || (asked.isPresent() && isGrouped)) {
            Predicate<YearMonth> isTotalled =
                    grouping.isMonthly() ? OldMonths.of(shards, range.orElseThrow(), now)::has : _ -> false;
            new ExpiredDays(shards, isAsked)
                    .requireNoneIn(range.orElseThrow(), LocalDate.ofInstant(now, ZoneOffset.UTC), isTotalled);
        }
        if (isGrouped) {
            var groups =
                    new SpendGroups(shards, grouping, range.orElse(DayRange.ALL).last(), now, heap);
            if (range.isEmpty()) {
                groups.addCurrent(() -> campaigns(isAsked));
                groups.send(call);
            } else if (grouping.isMonthly()) {
                groups.send(
                        call,
                        range.get(),
                        part -> OldMonths.of(shards, part, now).addTo(groups, shards, isAsked));
            } else {
                groups.send(
                        call,
                        range.get(),
                        part -> campaigns(isAsked)
                                .forEach(campaign -> campaign.within(groups.taken(part))
                                        .forEach(day -> groups.add(day, campaign.order()))));
            }
            return;
        }
        Stream<DaySpend> days = range.isEmpty()
                ? shards.scan("", Reports::today)
                        .flatMap(Optional::stream)
                        .filter(day -> isAsked.test(day.advertiser()))
                : campaigns(isAsked).flatMap(campaign -> campaign.within(range.get()));
        Table table = call.tableOfNames(COLUMNS);
        for (Iterator<DaySpend> each = days.iterator(); each.hasNext(); ) {
            write(each.next(), table);
        }
        table.finish();
    }

    /** By the shard that is furthest behind. */
    static Instant now(Shards shards) {
        return Instant.ofEpochMilli(shards.all().stream()
                .mapToLong(shard -> shard.read(books -> books.reports().wallMillis()))
                .min()
                .orElseThrow());
    }

    private Stream<CampaignDays> campaigns(Predicate<String> isAsked) {
        return shards.scan("", CampaignDays::of).filter(campaign -> campaign.isOf(isAsked));
    }

    private static void write(DaySpend spend, Table table) throws IOException {
        table.text(spend.campaign()).text(spend.advertiser()).text(spend.day().toString());
        Sum.of(spend).write(table, spend.isFinal());
    }

    private void refusedNotices(Call call) throws IOException {
        DayRange range = DayRange.of(call.query()).orElse(DayRange.ALL);
        shards.catchUp(call.seen());
        Map<DayAndName, Long> counts = new TreeMap<>();
        for (List<Refusals> ofShard :
                shards.onEach(shard -> shard.read(books -> books.reports().refusals()))) {
            ofShard.stream()
                    .filter(refusals -> range.contains(refusals.day()))
                    .forEach(refusals -> counts.merge(
                            new DayAndName(refusals.day(), refusals.exchange()), refusals.notices(), Long::sum));
        }
        Table table = call.table(List.of("exchange", "day", "notices"));
        for (Map.Entry<DayAndName, Long> count : counts.entrySet()) {
            table.text(count.getKey().name())
                    .text(count.getKey().day().toString())
                    .number(count.getValue());
        }
        table.finish();
    }
}
