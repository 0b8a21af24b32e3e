package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.List;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.TextRange;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Counts a bid's click once, and its conversions once for each ref. An event is judged by the books' own time, and is taken only
 * for as long as its repeats can be told.
 */
public final class CountedEvents implements SnapshotPart {
    // For all shards together. A key takes 11 to 22 bytes of heap, and a conversion has two.
    public static final long MOST_CLICKS = 6_000_000;
    public static final long MOST_CONVERSIONS = 3_000_000;

    public static final int MOST_CONVERSIONS_OF_A_BID = 10;

    private final SeenKeys clicks = new SeenKeys();

    /** For each conversion, the key of its ref and that of its place among its bid's. */
    private final SeenKeys conversions = new SeenKeys();

    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final WinTotals totals;

    CountedEvents(Timeline timeline, CampaignTable campaigns, WinTotals totals) {
        this.timeline = timeline;
        this.campaigns = campaigns;
        this.totals = totals;
    }

    /** How much of its room for clicks or for conversions is taken, from 0 to 1. */
    public double fullness(Notice.Kind kind) {
        long remembered = kind == Notice.Kind.CLICK ? clicks.size() : conversions.size() / 2;
        long most = kind == Notice.Kind.CLICK ? MOST_CLICKS : MOST_CONVERSIONS;
        return (double) remembered * Math.max(1, timeline.settings().shards()) / most;
    }

    Receipt record(NoticeFields event, WinSink winLog) {
        CampaignBook book = timeline.epochs.shareCampaignOf(event) ? campaigns.get(event.campaign()) : null;
        if (book == null || timeline.format() < Format.EVENTS) {
            return Receipt.REFUSED;
        }
        boolean isClick = event.kind() == Notice.Kind.CLICK;
        SeenKeys seen = isClick ? clicks : conversions;
        long bidMillis = event.bidTimeMillis();
        long windowMillis = isClick ? ShownBid.CLICK_WINDOW_MILLIS : ShownBid.CONVERSION_WINDOW_MILLIS;
        if (bidMillis < timeline.wallMillis() - windowMillis || !seen.knows(bidMillis)) {
            return Receipt.GONE;
        }
        long bid = keyOf(event);
        long own = isClick ? bid : keyOfRef(bid, event.requestIdText());
        int place = isClick ? 0 : placesTaken(bidMillis, bid);
        if (seen.contains(bidMillis, own)) {
            return Receipt.SAVED;
        }
        if (place == MOST_CONVERSIONS_OF_A_BID) {
            return timeline.format() >= Format.REFUSED_ELEVENTHS ? Receipt.TOO_MANY : Receipt.SAVED;
        }
        if (fullness(event.kind()) >= 1 || timeline.refusesEvents()) {
            return Receipt.FULL;
        }
        seen.add(bidMillis, own);
        if (!isClick) {
            seen.add(bidMillis, mix(bid, place));
        }
        campaigns.calendar.visitIfDue(book.number());
        event.correctTime(timeline.wallMillis() - event.timeMillis());
        totals.logEvent(event, book, winLog);
        return Receipt.SAVED;
    }

    /** A false date can't make it forget. */
    void forgetOld() {
        long reachedMillis = Math.min(timeline.reachedWallMillis(), timeline.wallMillis());
        clicks.forgetBefore(reachedMillis - ShownBid.CLICK_WINDOW_MILLIS);
        conversions.forgetBefore(reachedMillis - ShownBid.CONVERSION_WINDOW_MILLIS);
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        clicks.write(out, pages);
        conversions.write(out, pages);
    }

    @Override
    public void read(WireReader in, SnapshotReader snapshot, boolean keepPages) throws IOException {
        clicks.read(in, snapshot, keepPages);
        conversions.read(in, snapshot, keepPages);
    }

    private int placesTaken(long bidMillis, long bid) {
        int place = 0;
        while (place < MOST_CONVERSIONS_OF_A_BID && conversions.contains(bidMillis, mix(bid, place))) {
            place++;
        }
        return place;
    }

    // The keys are stored, so these must never change.

    private static long keyOf(NoticeFields bid) {
        return mix(mix(mix(mix(0, bid.epoch()), bid.lease()), bid.thread()), bid.number());
    }

    private static long keyOfRef(long bid, TextRange ref) {
        long key = mix(bid, -1);
        for (int at = ref.from; at < ref.to; at++) {
            key = mix(key, ref.bytes[at]);
        }
        return key;
    }

    private static long mix(long hash, long more) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + 1) ^ more);
    }
}
