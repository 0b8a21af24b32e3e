package org.tamberlane.admin.finance;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tamberlane.books.Reports;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.OrderOfDays;

/**
 * The days that one campaign brings to a report. A deleted one brings none that are blank.
 *
 */
record CampaignDays(CampaignHistory history, OrderOfDays order, boolean isDeleted) {
    static CampaignDays of(Reports reports, String id) {
        return new CampaignDays(reports.history(id).orElseThrow(), reports.orderOf(id), reports.isDeleted(id));
    }

    boolean isOf(Predicate<String> advertisers) {
        return advertisers.test(history.today().advertiser());
    }

    Stream<DaySpend> today() {
        return shown(List.of(history.today()));
    }

    Stream<DaySpend> within(DayRange range) {
        return shown(history.spend(range.first(), range.last()));
    }

    /** Those that no monthly total has yet, however old. */
    Stream<DaySpend> untotalled() {
        return shown(history.recentDays());
    }

    private Stream<DaySpend> shown(List<DaySpend> days) {
        return days.stream().filter(day -> !isDeleted || !day.isBlank());
    }
}
