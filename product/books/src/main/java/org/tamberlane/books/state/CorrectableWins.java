package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How each win stands that a further notice could change, until the horizon, if it came before {@link
 * Format#LASTING_WINS}. Those without a price, or at zero, take only a bit each.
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
        final Int2ObjectSortedMap<BidNotes> sections = new Int2ObjectAVLTreeMap<>();

        Part(Source source) {
            this.source = source;
        }

        @Nullable
        RecordedWin get(int number) {
            BidNotes section = sections.get(number >>> BidNotes.NUMBER_BITS);
            WireReader note = section == null ? null : section.find(number);
            return note == null ? null : WinState.read(note).win();
        }

        void put(int number, @Nullable RecordedWin win, WireWriter scratch) {
            beforeChange();
            sections.computeIfAbsent(number >>> BidNotes.NUMBER_BITS, _ -> new BidNotes())
                    .add(
                            number,
                            new WinState(win, false, false)
                                    .write(scratch.clear())
                                    .toBytes());
        }

        void forEach(ObjIntConsumer<RecordedWin> action) {
            for (var section : sections.int2ObjectEntrySet()) {
                section.getValue().forEach((note, lowBits) -> {
                    RecordedWin win = WinState.read(note).win();
                    if (win != null) {
                        action.accept(win, (section.getIntKey() << BidNotes.NUMBER_BITS) | lowBits);
                    }
                });
            }
        }

        @Override
        protected void write(WireWriter out) {
            out.number(source.minute).number(source.lease).number(source.thread).number(source.block);
            int[] count = {0};
            forEach((_, _) -> count[0]++);
            out.number(count[0]);
            forEach((win, number) -> out.number(number).record(win, RecordedWin::write));
        }
    }

    private final WireWriter scratch = new WireWriter();
    private final NavigableMap<Source, Part> parts = new TreeMap<>(Source.ORDER);

    @Nullable
    RecordedWin get(NoticeFields notice) {
        Part part = partOf(notice);
        RecordedWin win = part == null ? null : part.get((int) notice.number());
        if (win != null) {
            return win;
        }
        if (unpriced.contains(notice)) {
            return WinState.withoutPrice(notice);
        }
        return keeping.contains(notice) ? WinState.atZero(notice) : null;
    }

    /** Whether what a win's bid reserved beyond its charge is kept for it. An unpriced win has all of it in its charge. */
    boolean keeps(RecordedWin win, NoticeFields notice) {
        return keeping.contains(notice) || win.equals(WinState.withoutPrice(notice));
    }

    /** @param keeps whether what its bid reserved beyond its charge is kept for it */
    void put(NoticeFields notice, RecordedWin win, boolean keeps) {
        remove(notice);
        if (!win.isCorrectable()) {
            return;
        }
        if (win.equals(WinState.withoutPrice(notice))) {
            unpriced.add(notice);
            return;
        }
        if (keeps) {
            keeping.add(notice);
        }
        if (!keeps || !win.equals(WinState.atZero(notice))) {
            put(BidKey.of(notice), notice.stampMillis(), win);
        }
    }

    void put(BidKey bid, long stampMillis, RecordedWin win) {
        parts.computeIfAbsent(new Source(bid, stampMillis), Part::new).put((int) bid.number(), win, scratch);
    }

    /** Hands over a minute's wins as the notes of {@link WinState}s. A bid's later note counts. */
    void removeMinute(long minute, BiConsumer<BidKey, byte[]> notes) {
        var keeps = new HashMap<Source, RoaringBitmap>();
        List<BidSet.Bitmap> kept = keeping.removeMinute(minute);
        kept.forEach(each -> keeps.put(new Source(each.bid(0), minute * BidSet.MINUTE_MILLIS), each.numbers()));
        noteAll(kept, WinState.AS_ZERO, notes);
        noteAll(unpriced.removeMinute(minute), WinState.AS_UNPRICED, notes);
        var ofMinute = parts.subMap(new Source(minute, 0, 0, 0), new Source(minute + 1, 0, 0, 0));
        ofMinute.forEach((source, part) -> {
            var bids = new BidSet.Bitmap(
                    source.lease, source.thread, (int) source.block, keeps.getOrDefault(source, new RoaringBitmap()));
            part.forEach((win, number) -> notes.accept(
                    bids.bid(number),
                    new WinState(win, bids.numbers().contains(number), false)
                            .write(scratch.clear())
                            .toBytes()));
        });
        ofMinute.clear();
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
                part.put((int) in.number(), in.record(RecordedWin::read), scratch);
            }
            if (keep) {
                parts.put(part.source, part);
            }
        }
    }

    void remove(NoticeFields notice) {
        unpriced.remove(notice);
        keeping.remove(notice);
        Part part = partOf(notice);
        if (part != null && part.get((int) notice.number()) != null) {
            part.put((int) notice.number(), null, scratch);
        }
    }

    private static void noteAll(List<BidSet.Bitmap> bitmaps, int form, BiConsumer<BidKey, byte[]> notes) {
        byte[] note = new WireWriter().number(form).toBytes();
        for (BidSet.Bitmap each : bitmaps) {
            each.numbers().forEach((IntConsumer) number -> notes.accept(each.bid(number), note));
        }
    }

    private @Nullable Part partOf(NoticeFields notice) {
        return parts.isEmpty() ? null : parts.get(new Source(BidKey.of(notice), notice.stampMillis()));
    }
}
