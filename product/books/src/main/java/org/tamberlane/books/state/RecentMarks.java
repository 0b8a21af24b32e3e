package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The marks of the latest keys of some kind, such as the users of additions. One that is forgotten has the newest forgotten mark. */
final class RecentMarks extends Page implements SnapshotPart {
    /** Far more than can come while one command commits. */
    private static final int MOST = 65_536;

    /** None is kept for much more than two of these. */
    private static final long AGE_MILLIS = Duration.ofHours(1).toMillis();

    /** Oldest first. */
    private final Long2LongLinkedOpenHashMap byKey = new Long2LongLinkedOpenHashMap();

    private long forgotten;
    private long agedMillis;
    private long newestWhenAged;

    /** Zero if it has none, and none was forgotten. */
    long of(long key) {
        return byKey.getOrDefault(key, forgotten);
    }

    boolean has(long key) {
        return byKey.containsKey(key);
    }

    void set(long key, long mark) {
        beforeChange();
        byKey.putAndMoveToLast(key, mark);
        if (byKey.size() > MOST) {
            forgotten = byKey.removeFirstLong();
        }
    }

    /** Any key may have had a mark up to this one. Call it before the first {@link #set}. */
    void startAt(long mark) {
        beforeChange();
        forgotten = mark;
    }

    void age(long ledgerMillis) {
        if (byKey.isEmpty() || ledgerMillis - agedMillis < AGE_MILLIS) {
            return;
        }
        beforeChange();
        long newest = byKey.get(byKey.lastLongKey());
        while (!byKey.isEmpty() && byKey.get(byKey.firstLongKey()) <= newestWhenAged) {
            forgotten = byKey.removeFirstLong();
        }
        newestWhenAged = newest;
        agedMillis = ledgerMillis;
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        boolean isUsed = forgotten != 0 || !byKey.isEmpty();
        out.flag(isUsed);
        if (isUsed) {
            pages.add(this);
        }
    }

    @Override
    protected void write(WireWriter out) {
        out.number(forgotten).number(agedMillis).number(newestWhenAged).number(byKey.size());
        long previous = 0;
        for (var each : byKey.long2LongEntrySet()) {
            out.number(each.getLongKey()).number(each.getLongValue() - previous);
            previous = each.getLongValue();
        }
    }

    @Override
    public void read(WireReader header, SnapshotReader snapshot, boolean keepPages) throws IOException {
        if (!header.flag()) {
            return;
        }
        WireReader in = snapshot.next();
        forgotten = in.amount();
        agedMillis = in.amount();
        newestWhenAged = in.amount();
        long mark = 0;
        for (int left = in.index(); left > 0; left--) {
            long key = in.number();
            mark += in.amount();
            byKey.put(key, mark);
        }
    }
}
