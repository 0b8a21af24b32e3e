package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Comparator;
import java.util.function.Predicate;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shards;

/** Refuses a report that would be short of days that it names. The monthly totals tell whether there was any spend in them. */
record ExpiredDays(Shards shards, Predicate<String> isAsked) {
    /** @param isTotalled whether the report takes a month from its total, and so needs none of its days */
    void requireNoneIn(DayRange range, LocalDate todayInUtc, Predicate<YearMonth> isTotalled) {
        int keptDays = shards.all()
                .getFirst()
                .read(books -> books.state().timeline().settings().historyDays());
        LocalDate keptInEveryZone = todayInUtc.plusDays(1).minusDays(keptDays);
        if (!hasSpendBefore(keptInEveryZone, range, isTotalled)) {
            return;
        }
        LocalDate keptFrom = shards.scan("", CampaignDays::of)
                .filter(campaign -> campaign.isOf(isAsked))
                .map(campaign -> campaign.history().keptFrom())
                .max(Comparator.naturalOrder())
                .orElse(LocalDate.MIN);
        if (hasSpendBefore(keptFrom, range, isTotalled)) {
            throw new Problem(
                            Problem.Status.GONE,
                            "from must be " + keptFrom + " or later, as older days have expired."
                                    + " Only whole months are left of them, with month in group_by")
                    .about("from");
        }
    }

    private boolean hasSpendBefore(LocalDate keptFrom, DayRange range, Predicate<YearMonth> isTotalled) {
        if (!range.first().isBefore(keptFrom)) {
            return false;
        }
        YearMonth first = YearMonth.from(range.first());
        YearMonth last = YearMonth.from(range.last().isBefore(keptFrom) ? range.last() : keptFrom.minusDays(1));
        Predicate<YearMonth> isShort =
                month -> !month.isBefore(first) && !month.isAfter(last) && !isTotalled.test(month);
        return shards.all().stream()
                .flatMap(shard -> shard.read(books -> books.state().months().matching(isShort)).stream())
                .anyMatch(month ->
                        month.rows().anyMatch(row -> isAsked.test(row.key().advertiser())));
    }
}
