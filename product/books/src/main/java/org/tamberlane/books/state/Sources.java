package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidCount;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.BidsSent;
import org.tamberlane.escrow.message.Winless;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * For each {@link Bid#source}, the bids since its last new win that were not finally lost. Where counts and notices
 * can't be matched exactly, it counts too few.
 */
final class Sources {
    /** How long a source may go without a win, unless twice the win window is longer. */
    private static final long LEAST_PATIENCE_MILLIS = 600_000;

    /** The books don't know which exchanges exist, and a bidder's key could make up any number. */
    private static final int MOST_SOURCES = 4_096;

    private static final long NEVER = Winless.NEVER;

    private final Timeline timeline;
    private final Int2ObjectLinkedOpenHashMap<SinceWin> bySource = new Int2ObjectLinkedOpenHashMap<>();
    private List<Winless> withoutWins = List.of();

    private static final class SinceWin {
        /** A bid with this stamp, or an older one, may be older than the win. */
        long wonStampMillis = NEVER;

        /** When the first bid since then was counted. */
        long firstBidMillis = NEVER;

        /** Bids less losses, while a win can still come in time. */
        final Long2LongAVLTreeMap openByPeriod = new Long2LongAVLTreeMap();

        /** The same for all the periods whose window has passed. */
        long overdue;

        /** The same bids, open or not, by when they were made. */
        final BidRuns runs = new BidRuns();

        /** Bids less losses in each long billing window, by the step in which they were made, until twice that has passed. */
        final SortedMap<Integer, Long2LongAVLTreeMap> openByWindow = new TreeMap<>();

        boolean listed;

        void addLong(int window, long stampMillis, long bids) {
            openByWindow
                    .computeIfAbsent(window, _ -> new Long2LongAVLTreeMap())
                    .addTo(stampMillis - stampMillis % Periods.stepMillis(window), bids);
        }
    }

    Sources(Timeline timeline) {
        this.timeline = timeline;
    }

    /** The sources that have gone too long without a win, with their overdue bids. */
    List<Winless> withoutWins() {
        return withoutWins;
    }

    /** Whether counting these would change anything. While wins arrive, it does not. */
    boolean isNews(BidsSent sent) {
        return sent.counts().stream().anyMatch(count -> {
            SinceWin since = bySource.get(count.source());
            return since == null || sent.fromStampMillis() > since.wonStampMillis;
        });
    }

    void count(BidsSent sent) {
        for (BidCount count : sent.counts()) {
            if (bySource.size() < MOST_SOURCES) {
                bySource.computeIfAbsent(count.source(), _ -> new SinceWin());
            }
            SinceWin since = bySource.get(count.source());
            if (since != null && sent.fromStampMillis() > since.wonStampMillis) {
                since.firstBidMillis = since.firstBidMillis == NEVER ? timeline.ledgerMillis() : since.firstBidMillis;
                if (count.window() == Windows.ORDINARY) {
                    since.openByPeriod.addTo(Timeline.periodOf(timeline.stampMillis()), count.bids());
                    date(since, sent.fromStampMillis(), count.bids());
                } else {
                    since.addLong(count.window(), timeline.stampMillis(), count.bids());
                }
            }
        }
    }

    /** Call it once for each bid that is finally lost. */
    void lost(NoticeFields bid) {
        SinceWin since = bySource.get(bid.source());
        long stampMillis = bid.permitStampMillis();
        if (since == null || stampMillis <= since.wonStampMillis) {
            return;
        }
        if (Windows.isLong(bid.generation())) {
            since.addLong(Windows.of(bid.generation()), stampMillis, -1);
        } else {
            since.openByPeriod.addTo(Timeline.periodOf(stampMillis), -1);
            date(since, stampMillis, -1);
        }
    }

    /** Call it for each new win. */
    void won(int source) {
        SinceWin since = bySource.get(source);
        if (since != null) {
            since.wonStampMillis = timeline.ledgerMillis() + Terms.PERMIT_MILLIS;
            since.firstBidMillis = NEVER;
            since.openByPeriod.clear();
            since.openByWindow.clear();
            since.runs.clear();
            since.overdue = 0;
            if (since.listed) {
                since.listed = false;
                list();
            }
        }
    }

    /** Call it in each new period. */
    void review() {
        long windowMillis = timeline.settings().winWindowMillis();
        long firstOpen = Timeline.periodOf(Math.max(0, timeline.ledgerMillis() - windowMillis));
        long patientFromMillis = timeline.ledgerMillis() - Math.max(LEAST_PATIENCE_MILLIS, 2 * windowMillis);
        for (SinceWin since : bySource.values()) {
            while (!since.openByPeriod.isEmpty() && since.openByPeriod.firstLongKey() < firstOpen) {
                since.overdue += since.openByPeriod.remove(since.openByPeriod.firstLongKey());
            }
            since.openByWindow.forEach((window, open) -> {
                long dueBeforeMillis = timeline.ledgerMillis()
                        - Math.max(2 * Windows.leadMillis(window), Windows.leadMillis(window) + windowMillis)
                        - Periods.stepMillis(window);
                while (!open.isEmpty() && open.firstLongKey() < dueBeforeMillis) {
                    date(since, open.firstLongKey(), open.get(open.firstLongKey()));
                    since.overdue += open.remove(open.firstLongKey());
                }
            });
            since.runs.joinBefore(joinedBeforeMillis());
            since.listed = since.firstBidMillis != NEVER && since.firstBidMillis <= patientFromMillis;
        }
        list();
    }

    private void date(SinceWin since, long stampMillis, long bids) {
        if (timeline.format() >= Format.DATED_COUNTS) {
            since.runs.add(Math.min(stampMillis, timeline.bidStampMillis()), bids);
        }
    }

    /** Late counts and losses have come by then. A source is listed only long after that. */
    private long joinedBeforeMillis() {
        long periodMillis = Timeline.periodOf(timeline.ledgerMillis()) * Timeline.PERIOD_MILLIS;
        return periodMillis - timeline.settings().winWindowMillis() - Timeline.GRACE_MILLIS - Timeline.PERIOD_MILLIS;
    }

    private void list() {
        List<Winless> counts = new ArrayList<>();
        bySource.forEach((source, since) -> {
            if (since.listed) {
                List<Winless.Run> runs =
                        timeline.settings().shards() == 1 ? List.of() : since.runs.before(joinedBeforeMillis());
                counts.add(new Winless(source, since.overdue, since.wonStampMillis, runs));
            }
        });
        withoutWins = List.copyOf(counts);
    }

    void write(WireWriter out) {
        out.records(bySource.int2ObjectEntrySet(), (item, each) -> {
            SinceWin since = each.getValue();
            item.number(each.getIntKey()).number(since.wonStampMillis).number(since.firstBidMillis);
            item.number(since.overdue).flag(since.listed);
            write(item, since.openByPeriod);
            if (timeline.format() >= Format.DATED_COUNTS) {
                since.runs.write(item);
            }
            item.list(
                    since.openByWindow.entrySet(), (pair, open) -> write(pair.number(open.getKey()), open.getValue()));
        });
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> {
                var since = new SinceWin();
                bySource.put(item.index(), since);
                since.wonStampMillis = item.number();
                since.firstBidMillis = item.number();
                since.overdue = item.number();
                since.listed = item.flag();
                read(item, since.openByPeriod);
                if (timeline.format() >= Format.DATED_COUNTS) {
                    since.runs.read(item);
                }
                for (int windows = item.more() ? item.index() : 0; windows > 0; windows--) {
                    read(item, since.openByWindow.computeIfAbsent(item.index(), _ -> new Long2LongAVLTreeMap()));
                }
            });
        }
        list();
    }

    private static void write(WireWriter out, Long2LongAVLTreeMap bids) {
        out.list(
                bids.long2LongEntrySet(),
                (pair, open) -> pair.number(open.getLongKey()).number(open.getLongValue()));
    }

    private static void read(WireReader in, Long2LongAVLTreeMap bids) {
        for (int left = in.index(); left > 0; left--) {
            bids.put(in.amount(), in.number());
        }
    }
}
