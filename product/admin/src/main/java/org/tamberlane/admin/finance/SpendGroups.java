package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.admin.finance.Grouping.By;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.MonthSpend;
import org.tamberlane.campaign.GroupId;

/** Sums campaigns' days into a row for each period and group. */
final class SpendGroups {
    private static final ZoneOffset LAST_ZONE_ON_EARTH = ZoneOffset.ofHours(-12);

    private final Grouping grouping;
    private final By by;
    private final LocalDate lastAskedDay;
    private final LocalDate earliestDateOnEarth;
    private final Map<DayAndName, Sum> sums = new TreeMap<>();
    private final Set<DayAndName> unfinished = new HashSet<>();

    SpendGroups(Grouping grouping, LocalDate lastAskedDay, Instant now) {
        this.grouping = grouping;
        this.by = grouping.by();
        this.lastAskedDay = lastAskedDay;
        this.earliestDateOnEarth = earliestDateOnEarth(now);
    }

    static LocalDate earliestDateOnEarth(Instant now) {
        return LocalDate.ofInstant(now, LAST_ZONE_ON_EARTH);
    }

    /** @param order that of its campaign, or empty */
    void add(DaySpend spend, String order) {
        DayAndName scope = scope(grouping.firstDay(spend.day()), by == By.ORDER ? order : spend.advertiser());
        if (by == By.EXCHANGE) {
            spend.totalsByExchange()
                    .forEach((exchange, totals) ->
                            sums.merge(new DayAndName(scope.day(), exchange), Sum.of(totals), Sum::plus));
        } else {
            sums.merge(scope, Sum.of(spend), Sum::plus);
        }
        if (!spend.isFinal()) {
            unfinished.add(scope);
        }
    }

    void add(YearMonth month, MonthSpend spend) {
        MonthSpend.Key key = spend.key();
        if (key.isExchange() == (by == By.EXCHANGE)) {
            String name = by == By.ADVERTISER ? key.advertiser() : by == By.NOTHING ? "" : key.name();
            sums.merge(new DayAndName(month.atDay(1), name), Sum.of(spend), Sum::plus);
        }
    }

    void send(Call call, Shards shards) throws IOException {
        List<String> columns = new ArrayList<>(grouping.columns());
        columns.addAll(by == By.EXCHANGE ? Sum.WIN_COLUMNS : Sum.COLUMNS);
        Table table = call.tableOfNames(columns);
        for (Map.Entry<DayAndName, Sum> row : sums.entrySet()) {
            DayAndName key = row.getKey();
            if (by != By.NOTHING) {
                table.text(by == By.ORDER && key.name().isEmpty() ? null : key.name());
            }
            table.text(grouping.periodName(key.day()));
            if (by == By.EXCHANGE) {
                row.getValue().writeWins(table, isFinal(key));
            } else {
                row.getValue().under(ownBudget(key, shards)).write(table, isFinal(key));
            }
        }
        table.finish();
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
        return isOver && !unfinished.contains(scope(key.day(), key.name()));
    }

    /** Whose campaigns can change a row: an advertiser's or an order's own, or all, since any may yet win on an exchange. */
    private DayAndName scope(LocalDate day, String name) {
        return new DayAndName(day, by == By.ADVERTISER || by == By.ORDER ? name : "");
    }
}
