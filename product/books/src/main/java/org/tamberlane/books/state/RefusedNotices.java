package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Counts the win notices that got 410, by exchange and UTC day. {@link RefusedBills} has their money. */
final class RefusedNotices {
    private static final long DAY_MILLIS = 86_400_000;

    final RecentRefusals recent = new RecentRefusals();
    private final NavigableMap<Long, SortedMap<String, Long>> refusalsByUtcDay = new TreeMap<>();
    private final Timeline timeline;
    private final WinTotals totals;

    RefusedNotices(Timeline timeline, WinTotals totals) {
        this.timeline = timeline;
        this.totals = totals;
    }

    /** @param isStrayCopy whether it came in time and was held up on the way, while its win went on record by another */
    void add(NoticeFields notice, @Nullable CampaignBook book, boolean isStrayCopy) {
        long today = timeline.wallMillis() / DAY_MILLIS;
        if (timeline.format() >= Format.REFUSED_ONCE
                && notice.taker() != 0
                && (isStrayCopy || !recent.add(notice, today))) {
            return;
        }
        if (book != null) {
            book.beforeChange();
            book.refusedNotices++;
        }
        SortedMap<String, Long> refusals = refusalsOn(today);
        refusals.merge(
                totals.countedUnder(
                        notice, refusals.size() < WinTotals.MOST_EXCHANGES || refusals.containsKey(notice.exchange())),
                1L,
                Long::sum);
        if (timeline.format() < Format.RECORDS) {
            refusalsByUtcDay.headMap(today - timeline.settings().historyDays()).clear();
        } else if (refusalsByUtcDay.size() > timeline.settings().historyDays() + 1) {
            // By count and not by date, which a wrong clock could move past all of them.
            refusalsByUtcDay.pollFirstEntry();
        }
    }

    /** A copy that was held up may have been counted before its bidder's spool brought the win. */
    void withdraw(NoticeFields notice, CampaignBook book) {
        long day = recent.remove(notice);
        if (day == RecentRefusals.UNKNOWN) {
            return;
        }
        book.beforeChange();
        book.refusedNotices = Math.max(0, book.refusedNotices - 1);
        refusalsByUtcDay.computeIfPresent(day, (_, counts) -> {
            counts.computeIfPresent(
                    totals.countedUnder(notice, counts.containsKey(notice.exchange())),
                    (_, count) -> count > 1 ? count - 1 : null);
            return counts.isEmpty() ? null : counts;
        });
    }

    List<Refusals> all() {
        List<Refusals> all = new ArrayList<>();
        refusalsByUtcDay.forEach((day, counts) ->
                counts.forEach((exchange, count) -> all.add(new Refusals(LocalDate.ofEpochDay(day), exchange, count))));
        return all;
    }

    void write(WireWriter out) {
        out.list(
                all(),
                (item, each) -> item.number(each.day().toEpochDay())
                        .text(each.exchange())
                        .number(each.notices()));
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            refusalsOn(in.amount()).put(in.text(), in.amount());
        }
    }

    private SortedMap<String, Long> refusalsOn(long utcDay) {
        return refusalsByUtcDay.computeIfAbsent(utcDay, _ -> new TreeMap<>());
    }
}
