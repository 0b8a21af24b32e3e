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
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    private final Shards shards;

    /** By their first days. */
    private final NavigableMap<LocalDate, Period> periods = new TreeMap<>();

    private int lines;
    private int mostLines = Integer.MAX_VALUE;

    /** The first period that this pass leaves to the next. */
    private LocalDate leftFrom = LocalDate.MAX;

    /** @param unfinished the scopes that have a day which is not final */
    private record Period(Map<String, Sum> sums, Set<String> unfinished, Map<String, OwnBudgets> ownBudgets) {}

    SpendGroups(Shards shards, Grouping grouping, LocalDate lastAskedDay, Instant now, ReportHeap heap) {
        this.shards = shards;
        this.heap = heap;
        this.grouping = grouping;
        this.by = grouping.by();
        this.lastAskedDay = lastAskedDay;
        this.earliestDateOnEarth = OrderOfDays.earliestDateOnEarth(now);
    }

    /** Adds the whole of each date that is the current one for any campaign of a line. */
    void addCurrent(Supplier<Stream<CampaignDays>> campaigns) {
        Map<LocalDate, Set<String>> scopesByDate = new HashMap<>();
        campaigns
                .get()
                .forEach(campaign -> campaign.today()
                        .forEach(day -> scopesByDate
                                .computeIfAbsent(day.day(), _ -> new HashSet<>())
                                .add(scope(day.advertiser(), campaign.order(), day.day()))));
        campaigns
                .get()
                .forEach(campaign -> scopesByDate.forEach((date, scopes) -> {
                    if (scopes.contains(scope(campaign.history().today().advertiser(), campaign.order(), date))) {
                        campaign.within(new DayRange(date, date)).forEach(day -> add(day, campaign.order()));
                    }
                }));
    }

    void add(DaySpend spend, OrderOfDays order) {
        LocalDate first = grouping.firstDay(spend.day());
        if (!first.isBefore(leftFrom)) {
            return;
        }
        String scope = scope(spend.advertiser(), order, spend.day());
        if (by == By.EXCHANGE) {
            spend.totalsByExchange().forEach((exchange, totals) -> add(first, exchange, Sum.of(totals)));
        } else {
            add(first, scope, isGroupsMonth() ? ownBudgets(first, scope).take(spend) : Sum.of(spend));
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
            LocalDate first = month.atDay(1);
            add(
                    first,
                    name,
                    isGroupsMonth()
                            ? ownBudgets(first, name)
                                    .take(Sum.of(spend), by == By.ORDER ? spend.ofOrder() : spend.ofAdvertiser())
                            : Sum.of(spend));
            makeRoom();
        }
    }

    /** The part of a pass's range that it still takes. */
    DayRange taken(DayRange range) {
        return range.last().isBefore(leftFrom) ? range : new DayRange(range.first(), leftFrom.minusDays(1));
    }

    /** Sends what has been added. */
    void send(Call call) throws IOException {
        Table table = start(call);
        drainTo(table);
        table.finish();
    }

    /** @param pass adds a range's days */
    void send(Call call, DayRange range, Consumer<DayRange> pass) throws IOException {
        mostLines = ReportHeap.STEP_LINES;
        pass.accept(range);
        Table table = start(call);
        drainTo(table);
        while (leftFrom.isBefore(LocalDate.MAX)) {
            var rest = new DayRange(leftFrom, range.last());
            leftFrom = LocalDate.MAX;
            pass.accept(rest);
            drainTo(table);
        }
        table.finish();
    }

    private Period period(LocalDate first) {
        return periods.computeIfAbsent(first, _ -> new Period(new HashMap<>(), new HashSet<>(), new HashMap<>()));
    }

    private boolean isGroupsMonth() {
        return grouping.isMonthly() && (by == By.ORDER || by == By.ADVERTISER);
    }

    private OwnBudgets ownBudgets(LocalDate first, String name) {
        return period(first)
                .ownBudgets
                .computeIfAbsent(
                        name,
                        _ -> new OwnBudgets(GroupSpend.budgets(shards, group(name), first, grouping.lastDay(first))));
    }

    private GroupId group(String name) {
        return by == By.ORDER ? GroupId.order(name) : GroupId.advertiser(name);
    }

    /** A line's {@link OwnBudgets} take about as much heap as the rest of it. */
    private int weight() {
        return isGroupsMonth() ? 2 * lines : lines;
    }

    private void add(LocalDate first, String name, Sum sum) {
        Map<String, Sum> sums = period(first).sums;
        lines += sums.containsKey(name) ? 0 : 1;
        sums.merge(name, sum, Sum::plus);
    }

    private void makeRoom() {
        while (weight() > mostLines && periods.size() > 1) {
            leftFrom = periods.lastKey();
            lines -= periods.pollLastEntry().getValue().sums.size();
        }
        heap.cover(weight());
    }

    private Table start(Call call) throws IOException {
        List<String> columns = new ArrayList<>(grouping.columns());
        columns.addAll(by == By.EXCHANGE ? Sum.WIN_COLUMNS : Sum.COLUMNS);
        return call.tableOfNames(columns);
    }

    private void drainTo(Table table) throws IOException {
        for (Map.Entry<LocalDate, Period> period : periods.entrySet()) {
            for (Map.Entry<String, Sum> row : new TreeMap<>(period.getValue().sums).entrySet()) {
                write(new DayAndName(period.getKey(), row.getKey()), row.getValue(), table);
            }
        }
        periods.clear();
        lines = 0;
    }

    private void write(DayAndName key, Sum sum, Table table) throws IOException {
        if (by != By.NOTHING) {
            table.text(by == By.ORDER && key.name().isEmpty() ? null : key.name());
        }
        table.text(grouping.periodName(key.day()));
        if (by == By.EXCHANGE) {
            sum.writeWins(table, isFinal(key));
        } else if (isGroupsMonth()) {
            OwnBudgets own = ownBudgets(key.day(), key.name());
            own.addTo(sum).write(table, isFinal(key), own.knowsLimit());
        } else {
            sum.under(ownBudget(key)).write(table, isFinal(key));
        }
    }

    private OptionalLong ownBudget(DayAndName key) {
        return by == By.NOTHING ? OptionalLong.empty() : GroupSpend.budgetOn(shards, group(key.name()), key.day());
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

    private String scope(String advertiser, OrderOfDays order, LocalDate date) {
        return scope(by == By.ORDER ? order.on(date) : advertiser);
    }
}
