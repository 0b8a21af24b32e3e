package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidCount;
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

        boolean listed;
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
                since.openByPeriod.addTo(Timeline.periodOf(timeline.stampMillis()), count.bids());
                date(since, sent.fromStampMillis(), count.bids());
            }
        }
    }

    /** Call it once for each bid that is finally lost. */
    void lost(int source, long stampMillis) {
        SinceWin since = bySource.get(source);
        if (since != null && stampMillis > since.wonStampMillis) {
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
            item.list(
                    since.openByPeriod.long2LongEntrySet(),
                    (pair, open) -> pair.number(open.getLongKey()).number(open.getLongValue()));
            if (timeline.format() >= Format.DATED_COUNTS) {
                since.runs.write(item);
            }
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
                for (int periods = item.index(); periods > 0; periods--) {
                    since.openByPeriod.put(item.amount(), item.number());
                }
                if (timeline.format() >= Format.DATED_COUNTS) {
                    since.runs.read(item);
                }
            });
        }
        list();
    }
}
