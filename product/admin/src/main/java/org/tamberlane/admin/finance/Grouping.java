package org.tamberlane.admin.finance;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.tamberlane.admin.http.Query;

/** What a spend report has a line for: each name, on each day or in each month, and within those perhaps each creative or hour. */
record Grouping(By by, boolean isMonthly, boolean byCreative, boolean byHour) {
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
        return query.parsed(
                        "group_by",
                        "advertiser, order or exchange, day or month, creative, hour, or one of each",
                        Grouping::parse)
                .orElse(new Grouping(By.CAMPAIGN, false, false, false));
    }

    private static Grouping parse(String text) {
        List<String> words =
                new ArrayList<>(List.of(text.strip().toLowerCase(Locale.ROOT).split("\\s*,\\s*", -1)));
        boolean isMonthly = !words.remove("day") && words.remove("month");
        boolean byCreative = words.remove("creative");
        boolean byHour = words.remove("hour");
        By by = switch (String.join(",", words)) {
            case "advertiser" -> By.ADVERTISER;
            case "order" -> By.ORDER;
            case "exchange" -> By.EXCHANGE;
            case "campaign" -> {
                if (isMonthly && !byCreative && !byHour) {
                    throw new IllegalArgumentException(text);
                }
                yield By.CAMPAIGN;
            }
            case String _ when words.isEmpty() -> byCreative ? By.CAMPAIGN : By.NOTHING;
            default -> throw new IllegalArgumentException(text);
        };
        return new Grouping(by, isMonthly, byCreative, byHour);
    }

    /** Whether the books keep no such totals. */
    boolean needsWinLog() {
        return byCreative || byHour;
    }

    /** The columns that name a line. A creative's id is only its campaign's. */
    List<String> columns() {
        List<String> columns = new ArrayList<>(
                switch (by) {
                    case CAMPAIGN -> List.of("campaign", "advertiser");
                    case ADVERTISER -> List.of("advertiser");
                    case ORDER -> List.of("order");
                    case EXCHANGE -> List.of("exchange");
                    case NOTHING -> List.<String>of();
                });
        if (byCreative) {
            columns.addAll(by == By.CAMPAIGN ? List.of("creative") : List.of("campaign", "creative"));
        }
        columns.add(isMonthly ? "month" : "day");
        if (byHour) {
            columns.add("hour");
        }
        return columns;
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
