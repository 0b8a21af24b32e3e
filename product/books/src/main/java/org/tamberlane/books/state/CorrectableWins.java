package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.BidKey;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How each win stands that a further notice could change, until the horizon. An exchange may send every win without a
 * price at first, or with a zero, so those take only a bit each.
 */
final class CorrectableWins {
    /** Charged all that they reserved, for want of a price. */
    final BidSet unpriced = new BidSet();

    /** Those whose money is in {@link KeptMoney}. One that is in no part was notified in time, at zero. */
    final BidSet keeping = new BidSet();

    private record Source(long minute, long lease, int thread, long block) {
        static final Comparator<Source> ORDER = Comparator.comparingLong(Source::minute)
                .thenComparingLong(Source::lease)
                .thenComparingInt(Source::thread)
                .thenComparingLong(Source::block);

        Source(BidKey bid, long stampMillis) {
            this(stampMillis / BidSet.MINUTE_MILLIS, bid.lease(), bid.thread(), bid.number() >>> Integer.SIZE);
        }
    }

    private static final class Part extends Page {
        final Source source;
        final Int2ObjectLinkedOpenHashMap<RecordedWin> byNumber = new Int2ObjectLinkedOpenHashMap<>(2);

        Part(Source source) {
            this.source = source;
        }

        @Override
        protected void write(WireWriter out) {
            out.number(source.minute).number(source.lease).number(source.thread).number(source.block);
            out.list(
                    byNumber.int2ObjectEntrySet(),
                    (item, each) -> item.number(each.getIntKey()).record(each.getValue(), RecordedWin::write));
        }
    }

    private final NavigableMap<Source, Part> parts = new TreeMap<>(Source.ORDER);

    @Nullable
    RecordedWin get(NoticeFields notice) {
        Part part = partOf(notice);
        RecordedWin win = part == null ? null : part.byNumber.get((int) notice.number());
        if (win != null) {
            return win;
        }
        if (unpriced.contains(notice)) {
            return withoutPrice(notice);
        }
        return keeping.contains(notice) ? atZero(notice) : null;
    }

    /** @param keeps whether what its bid reserved beyond its charge is kept for it */
    void put(NoticeFields notice, RecordedWin win, boolean keeps) {
        remove(notice);
        if (!win.isCorrectable()) {
            return;
        }
        if (win.equals(withoutPrice(notice))) {
            unpriced.add(notice);
            return;
        }
        if (keeps) {
            keeping.add(notice);
        }
        if (!keeps || !win.equals(atZero(notice))) {
            put(BidKey.of(notice), notice.stampMillis(), win);
        }
    }

    void put(BidKey bid, long stampMillis, RecordedWin win) {
        Part part = parts.computeIfAbsent(new Source(bid, stampMillis), Part::new);
        part.beforeChange();
        part.byNumber.put((int) bid.number(), win);
    }

    /** @param claimedFromMillis a claim may keep money for a win past the horizon, back to this stamp */
    void forgetBefore(long horizonMillis, long claimedFromMillis) {
        keeping.dropBefore(Math.min(horizonMillis, claimedFromMillis));
        unpriced.dropBefore(horizonMillis);
        while (!parts.isEmpty() && parts.firstKey().minute < horizonMillis / BidSet.MINUTE_MILLIS) {
            parts.pollFirstEntry();
        }
    }

    /** Adds the pages of the wins that no bitmap describes to a list, and returns their count. */
    int addPagesTo(List<Page> pages) {
        pages.addAll(parts.values());
        return parts.size();
    }

    void read(SnapshotReader snapshot, int pages, boolean keep) throws IOException {
        for (int left = pages; left > 0; left--) {
            WireReader in = snapshot.next();
            var part = new Part(new Source(in.amount(), in.amount(), in.index(), in.amount()));
            for (int wins = in.index(); wins > 0; wins--) {
                part.byNumber.put((int) in.number(), in.record(RecordedWin::read));
            }
            if (keep) {
                parts.put(part.source, part);
            }
        }
    }

    static RecordedWin withoutPrice(NoticeFields notice) {
        long reserved = notice.reservedNanoUsd();
        return new RecordedWin(notice.day(), reserved, reserved, 0, Timing.IN_WINDOW, Notice.Kind.UNPRICED_WIN);
    }

    private static RecordedWin atZero(NoticeFields notice) {
        return new RecordedWin(notice.day(), 0, 0, 0, Timing.IN_WINDOW, Notice.Kind.WIN_WITHOUT_MULTIPLIER);
    }

    private void remove(NoticeFields notice) {
        unpriced.remove(notice);
        keeping.remove(notice);
        Part part = partOf(notice);
        if (part != null) {
            part.beforeChange();
            part.byNumber.remove((int) notice.number());
        }
    }

    private @Nullable Part partOf(NoticeFields notice) {
        return parts.isEmpty() ? null : parts.get(new Source(BidKey.of(notice), notice.stampMillis()));
    }
}
