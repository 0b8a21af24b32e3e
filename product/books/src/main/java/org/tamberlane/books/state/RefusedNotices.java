package org.tamberlane.books.state;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.released.RecentRefusals;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Counts the wins that got 410, by exchange and UTC day. {@link RefusedBills} has their money. Each bid counts once, as the
 * archive notes the day on which it did. Before {@link Format#REFUSED_WINS}, each arrival counted.
 */
final class RefusedNotices {
    private static final long DAY_MILLIS = 86_400_000;

    final RecentRefusals recent = new RecentRefusals();
    private final NavigableMap<Long, SortedMap<String, Long>> refusalsByUtcDay = new TreeMap<>();
    private final Timeline timeline;
    private final KnownWins known;
    private final WinTotals totals;

    RefusedNotices(Timeline timeline, KnownWins known, WinTotals totals) {
        this.known = known;
        this.timeline = timeline;
        this.totals = totals;
    }

    /**
     * @param book null if these books lack its epoch or campaign
     * @param isStrayCopy whether it came in time and was held up on the way, while its win went on record by another
     */
    void add(NoticeFields notice, @Nullable CampaignBook book, boolean isStrayCopy) {
        long today = timeline.wallMillis() / DAY_MILLIS;
        if (timeline.format() >= Format.REFUSED_WINS) {
            if (known.dayOfRefusal(notice, book != null) != KnownWins.NOT_REFUSED) {
                return;
            }
            known.putDayOfRefusal(notice, book != null, today);
        } else if (timeline.format() >= Format.REFUSED_ONCE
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

    /** For a win that goes on record. A late retry may have been refused before a spool brought its timely notice. */
    void withdraw(NoticeFields notice, CampaignBook book) {
        long day = timeline.format() >= Format.REFUSED_WINS ? known.dayOfRefusal(notice, true) : KnownWins.NOT_REFUSED;
        if (day != KnownWins.NOT_REFUSED) {
            known.putDayOfRefusal(notice, true, KnownWins.NOT_REFUSED);
            takeOff(notice, book, day);
        }
    }

    /** The same for an arrival that was counted before {@link Format#REFUSED_WINS}. */
    void withdrawArrival(NoticeFields notice, CampaignBook book) {
        long day = recent.remove(notice);
        if (day != RecentRefusals.UNKNOWN) {
            takeOff(notice, book, day);
        }
    }

    private void takeOff(NoticeFields notice, CampaignBook book, long day) {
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
