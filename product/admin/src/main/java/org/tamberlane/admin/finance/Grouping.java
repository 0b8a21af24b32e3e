package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.tamberlane.admin.http.Query;

/** What a spend report has a line for: each name, on each day or in each month. */
record Grouping(By by, boolean isMonthly) {
    enum By {
        CAMPAIGN,
        ADVERTISER,
        /** The campaigns that have none share a line. */
        ORDER,
        EXCHANGE,
        /** One line for all. */
        NOTHING
    }

    static Grouping of(Query query) {
        return query.parsed("group_by", "advertiser, order or exchange, day or month, or one of each", Grouping::parse)
                .orElse(new Grouping(By.CAMPAIGN, false));
    }

    private static Grouping parse(String text) {
        List<String> words =
                new ArrayList<>(List.of(text.strip().toLowerCase(Locale.ROOT).split("\\s*,\\s*", -1)));
        boolean isMonthly = !words.remove("day") && words.remove("month");
        return switch (String.join(",", words)) {
            case "advertiser" -> new Grouping(By.ADVERTISER, isMonthly);
            case "order" -> new Grouping(By.ORDER, isMonthly);
            case "exchange" -> new Grouping(By.EXCHANGE, isMonthly);
            case String _ when words.isEmpty() -> new Grouping(By.NOTHING, isMonthly);
            default -> throw new IllegalArgumentException(text);
        };
    }

    /** The columns that name a line. */
    List<String> columns() {
        String period = isMonthly ? "month" : "day";
        return switch (by) {
            case CAMPAIGN -> List.of("campaign", "advertiser", period);
            case ADVERTISER -> List.of("advertiser", period);
            case ORDER -> List.of("order", period);
            case EXCHANGE -> List.of("exchange", period);
            case NOTHING -> List.of(period);
        };
    }

    /** Of the period that has this date. */
    LocalDate firstDay(LocalDate day) {
        return isMonthly ? day.withDayOfMonth(1) : day;
    }

    LocalDate lastDay(LocalDate day) {
        return isMonthly ? day.with(TemporalAdjusters.lastDayOfMonth()) : day;
    }

    String periodName(LocalDate day) {
        return isMonthly ? YearMonth.from(day).toString() : day.toString();
    }
}
