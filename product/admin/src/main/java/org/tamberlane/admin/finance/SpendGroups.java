package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tamberlane.admin.finance.Grouping.By;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.MonthSpend;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.campaign.GroupId;

/**
 * Sums campaigns' days into a row for each period and group. A range with more lines than it may hold takes several passes
 * over the campaigns. Each keeps the earliest periods that fit, or just one, and sends them before the next begins.
 */
final class SpendGroups {

    private final Grouping grouping;
    private final By by;
    private final LocalDate lastAskedDay;
    private final LocalDate earliestDateOnEarth;
    private final ReportHeap heap;

    /** By their first days. */
    private final NavigableMap<LocalDate, Period> periods = new TreeMap<>();

    private int lines;
    private int mostLines = Integer.MAX_VALUE;

    /** The first period that this pass leaves to the next. */
    private LocalDate leftFrom = LocalDate.MAX;

    /** @param unfinished the scopes that have a day which is not final */
    private record Period(Map<String, Sum> sums, Set<String> unfinished) {}

    SpendGroups(Grouping grouping, LocalDate lastAskedDay, Instant now, ReportHeap heap) {
        this.heap = heap;
        this.grouping = grouping;
        this.by = grouping.by();
        this.lastAskedDay = lastAskedDay;
        this.earliestDateOnEarth = OrderOfDays.earliestDateOnEarth(now);
    }

    void add(DaySpend spend, OrderOfDays order) {
        LocalDate first = grouping.firstDay(spend.day());
        if (!first.isBefore(leftFrom)) {
            return;
        }
        String scope = scope(by == By.ORDER ? order.on(spend.day()) : spend.advertiser());
        if (by == By.EXCHANGE) {
            spend.totalsByExchange().forEach((exchange, totals) -> add(first, exchange, Sum.of(totals)));
        } else {
            add(first, scope, Sum.of(spend));
        }
        if (!spend.isFinal()) {
            period(first).unfinished.add(scope);
        }
        makeRoom();
    }

    void add(YearMonth month, MonthSpend spend) {
        MonthSpend.Key key = spend.key();
        if (key.isExchange() == (by == By.EXCHANGE) && month.atDay(1).isBefore(leftFrom)) {
            String name = by == By.ADVERTISER ? key.advertiser() : by == By.NOTHING ? "" : key.name();
            add(month.atDay(1), name, Sum.of(spend));
            makeRoom();
        }
    }

    /** The part of a pass's range that it still takes. */
    DayRange taken(DayRange range) {
        return range.last().isBefore(leftFrom) ? range : new DayRange(range.first(), leftFrom.minusDays(1));
    }

    /** Sends what has been added. */
    void send(Call call, Shards shards) throws IOException {
        Table table = start(call);
        drainTo(table, shards);
        table.finish();
    }

    /** @param pass adds a range's days */
    void send(Call call, Shards shards, DayRange range, Consumer<DayRange> pass) throws IOException {
        mostLines = ReportHeap.STEP_LINES;
        pass.accept(range);
        Table table = start(call);
        drainTo(table, shards);
        while (leftFrom.isBefore(LocalDate.MAX)) {
            var rest = new DayRange(leftFrom, range.last());
            leftFrom = LocalDate.MAX;
            pass.accept(rest);
            drainTo(table, shards);
        }
        table.finish();
    }

    private Period period(LocalDate first) {
        return periods.computeIfAbsent(first, _ -> new Period(new HashMap<>(), new HashSet<>()));
    }

    private void add(LocalDate first, String name, Sum sum) {
        Map<String, Sum> sums = period(first).sums;
        lines += sums.containsKey(name) ? 0 : 1;
        sums.merge(name, sum, Sum::plus);
    }

    private void makeRoom() {
        while (lines > mostLines && periods.size() > 1) {
            leftFrom = periods.lastKey();
            lines -= periods.pollLastEntry().getValue().sums.size();
        }
        heap.cover(lines);
    }

    private Table start(Call call) throws IOException {
        List<String> columns = new ArrayList<>(grouping.columns());
        columns.addAll(by == By.EXCHANGE ? Sum.WIN_COLUMNS : Sum.COLUMNS);
        return call.tableOfNames(columns);
    }

    private void drainTo(Table table, Shards shards) throws IOException {
        for (Map.Entry<LocalDate, Period> period : periods.entrySet()) {
            for (Map.Entry<String, Sum> row : new TreeMap<>(period.getValue().sums).entrySet()) {
                write(new DayAndName(period.getKey(), row.getKey()), row.getValue(), table, shards);
            }
        }
        periods.clear();
        lines = 0;
    }

    private void write(DayAndName key, Sum sum, Table table, Shards shards) throws IOException {
        if (by != By.NOTHING) {
            table.text(by == By.ORDER && key.name().isEmpty() ? null : key.name());
        }
        table.text(grouping.periodName(key.day()));
        if (by == By.EXCHANGE) {
            sum.writeWins(table, isFinal(key));
        } else {
            sum.under(ownBudget(key, shards)).write(table, isFinal(key));
        }
    }

    private OptionalLong ownBudget(DayAndName key, Shards shards) {
        return by == By.NOTHING || grouping.isMonthly()
                ? OptionalLong.empty()
                : GroupSpend.budgetOn(
                        shards, by == By.ORDER ? GroupId.order(key.name()) : GroupId.advertiser(key.name()), key.day());
    }

    /** While the date lasts in any time zone, a new campaign could still join the group. */
    private boolean isFinal(DayAndName key) {
        boolean isOver =
                grouping.lastDay(key.day()).isBefore(earliestDateOnEarth) || lastAskedDay.isBefore(earliestDateOnEarth);
        return isOver && !period(key.day()).unfinished.contains(scope(key.name()));
    }

    /** Whose campaigns can change a row: an advertiser's or an order's own, or all, since any may yet win on an exchange. */
    private String scope(String name) {
        return by == By.ADVERTISER || by == By.ORDER ? name : "";
    }
}
