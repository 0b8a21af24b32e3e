package org.tamberlane.admin.finance;

import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.history.MonthlyTotals;

/** The months of a report that come from the books' monthly totals: those that it covers whole, and whose days have begun to expire. */
record OldMonths(YearMonth first, YearMonth last, DayRange range) {
    static OldMonths of(Shards shards, DayRange range, Instant now) {
        int keptDays = shards.all()
                .getFirst()
                .read(books -> books.state().timeline().settings().historyDays());
        return new OldMonths(
                Collections.max(shards.onEach(
                        shard -> shard.read(books -> books.state().months().firstWhole()))),
                YearMonth.from(LocalDate.ofInstant(now, ZoneOffset.UTC).minusDays(keptDays)),
                range);
    }

    /** Adds the whole range to the report. */
    void addTo(SpendGroups groups, Shards shards, Predicate<String> isAsked) {
        List<MonthlyTotals.Packed> totals = read(shards);
        shards.scan("", CampaignDays::of)
                .filter(campaign -> campaign.isOf(isAsked))
                .forEach(campaign -> Stream.concat(
                                campaign.within(groups.taken(range)).filter(day -> !has(YearMonth.from(day.day()))),
                                campaign.untotalled().filter(day -> has(YearMonth.from(day.day()))))
                        .forEach(day -> groups.add(day, campaign.order())));
        if (!read(shards).equals(totals)) {
            throw new UnavailableException("an old day became final while the report was made");
        }
        totals.forEach(month -> month.rows()
                .filter(row -> isAsked.test(row.key().advertiser()))
                .forEach(row -> groups.add(month.month(), row)));
    }

    boolean has(YearMonth month) {
        return !month.isBefore(first)
                && !month.isAfter(last)
                && range.contains(month.atDay(1))
                && range.contains(month.atEndOfMonth());
    }

    private List<MonthlyTotals.Packed> read(Shards shards) {
        return shards.all().stream()
                .flatMap(shard -> shard.read(books -> books.state().months().matching(this::has)).stream())
                .toList();
    }
}
