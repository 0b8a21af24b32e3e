package org.tamberlane.books.history;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.report.MonthSpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A shard's final days, summed by month. They are in the snapshot, and so outlast the {@link History}. */
public final class MonthlyTotals {
    /** Months go by their count, so that no wrong clock can expire them. This is 25, and room for some that a wrong date opened. */
    private static final int MOST_MONTHS = 30;

    /** Bounds the work and the months that a leap of the date can cost. */
    private static final int MOST_EMPTY_DAYS = 62;

    private final NavigableMap<YearMonth, Month> months = new TreeMap<>();

    /** Earlier months had days that became final before totals were kept. */
    private YearMonth firstWhole = YearMonth.from(LocalDate.EPOCH);

    /** One month as of some moment, for any thread. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Packed(YearMonth month, byte[] bytes) {
        /** Each is decoded when its turn comes. */
        public Stream<MonthSpend> rows() {
            var in = new WireReader(bytes);
            return IntStream.range(0, in.index()).mapToObj(_ -> in.record(MonthSpend::read));
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Packed that && month.equals(that.month) && Arrays.equals(bytes, that.bytes);
        }

        @Override
        public int hashCode() {
            return month.hashCode();
        }
    }

    /** It has either rows, while days are being added, or bytes. */
    private static final class Month extends Page {
        private final YearMonth month;
        private final Map<MonthSpend.Key, MonthSpend> rows = new TreeMap<>(MonthSpend.Key.ORDER);
        private @Nullable Packed packed;

        Month(YearMonth month) {
            this.month = month;
        }

        void add(MonthSpend spend) {
            beforeChange();
            if (packed != null) {
                packed.rows().forEach(row -> rows.put(row.key(), row));
                packed = null;
            }
            rows.merge(spend.key(), spend, MonthSpend::plus);
        }

        void pack() {
            if (packed == null) {
                beforeChange();
                packed = toPacked();
                rows.clear();
            }
        }

        Packed toPacked() {
            return packed != null
                    ? packed
                    : new Packed(
                            month,
                            new WireWriter()
                                    .forRows()
                                    .inFormat(Format.TAGGED_FIELDS)
                                    .records(rows.values(), MonthSpend::write)
                                    .toBytes());
        }

        @Override
        protected void write(WireWriter out) {
            out.number(month.atDay(1).toEpochDay()).bytes(toPacked().bytes);
        }
    }

    /** For books that have had days until this time without keeping totals. */
    public void startAfter(long wallMillis) {
        firstWhole = YearMonth.from(Instant.ofEpochMilli(wallMillis).atOffset(ZoneOffset.UTC))
                .plusMonths(1);
    }

    public YearMonth firstWhole() {
        return firstWhole;
    }

    /**
     * @param order empty if the campaign has none
     * @param groupBudgets the daily budgets that its groups had on a date
     */
    public void add(
            String advertiser, String order, FinalDay day, Function<LocalDate, Map<GroupId.Kind, Long>> groupBudgets) {
        var key = new MonthSpend.Key(advertiser, false, order);
        Totals all = day.totalsByExchange().values().stream().reduce(Totals.NONE, Totals::plus);
        add(
                day.date(),
                MonthSpend.of(key, day.budgetNanoUsd(), all, day.chargedEarlierNanoUsd(), day.refused())
                        .under(day.date(), groupBudgets.apply(day.date())));
        day.totalsByExchange()
                .forEach((exchange, totals) -> add(
                        day.date(),
                        MonthSpend.of(new MonthSpend.Key(advertiser, true, exchange), 0, totals, 0, Refused.NONE)));
        for (int later = 1; later <= Math.min(day.emptyDaysAfter(), MOST_EMPTY_DAYS); later++) {
            LocalDate date = day.date().plusDays(later);
            add(
                    date,
                    MonthSpend.of(key, day.budgetNanoUsd(), Totals.NONE, 0, Refused.NONE)
                            .under(date, groupBudgets.apply(date)));
        }
    }

    public List<Packed> matching(Predicate<YearMonth> wanted) {
        return months.values().stream()
                .filter(each -> wanted.test(each.month))
                .map(Month::toPacked)
                .toList();
    }

    public void write(WireWriter header, List<Page> pages) {
        header.number(firstWhole.atDay(1).toEpochDay()).number(months.size());
        pages.addAll(months.values());
    }

    public void read(WireReader header, SnapshotReader snapshot) throws IOException {
        firstWhole = readMonth(header);
        for (int left = header.index(); left > 0; left--) {
            WireReader in = snapshot.next();
            var page = new Month(readMonth(in));
            page.packed = new Packed(page.month, in.bytes());
            months.put(page.month, page);
        }
    }

    private static YearMonth readMonth(WireReader in) {
        return YearMonth.from(LocalDate.ofEpochDay(in.number()));
    }

    private void add(LocalDate date, MonthSpend spend) {
        YearMonth month = YearMonth.from(date);
        if (month.isBefore(firstWhole)) {
            return;
        }
        if (!months.containsKey(month)) {
            months.headMap(month.minusMonths(1)).values().forEach(Month::pack);
        }
        months.computeIfAbsent(month, Month::new).add(spend);
        if (months.size() > MOST_MONTHS) {
            months.pollFirstEntry();
        }
    }
}
