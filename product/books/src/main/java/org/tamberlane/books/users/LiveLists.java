package org.tamberlane.books.users;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The live audiences' lists, and the ration that bounds what their pixels add to the win log. */
public final class LiveLists implements SnapshotPart {
    /** Of all audiences together, in a day of ledger time. */
    public static final long MOST_PIXELS_A_DAY = 100_000_000;

    /** The ration's last tenth is for audiences that have had under a thousandth of it, so no flood stops a small one. */
    private static final int RESERVED_PART = 10;

    /** A larger one may have so many times what it leaves of the rest, so one flood takes four fifths and stops no other. */
    private static final int TIMES_LEFT = 8;

    private static final int SMALL_PART = 1_000;

    private final Map<Long, LiveList> byList = new TreeMap<>();
    private final Map<Long, LiveList> byPixel = new HashMap<>();

    /** Built by the first erasure that needs it. */
    private @Nullable SampleIndex index;

    private long day;
    private long pixelsOfDay;

    public @Nullable LiveList ofList(long list) {
        return byList.get(list);
    }

    public @Nullable LiveList ofPixel(long pixel) {
        return byPixel.get(pixel);
    }

    /** How far back the win log has members, or zero. */
    public long longestTtlMillis() {
        return byList.values().stream().mapToLong(LiveList::ttlMillis).max().orElse(0);
    }

    /** Counts a pixel against the day's ration of {@code most}, or notes that its list lacks a member. */
    public boolean admitPixel(LiveList live, long most, int format, long ledgerMillis, long wallMillis) {
        long today = TimeUnit.MILLISECONDS.toDays(ledgerMillis);
        pixelsOfDay = today == day ? pixelsOfDay : 0;
        day = today;
        if (!hasRationLeft(live.pixelsOn(day), most, format)) {
            live.noteRefusal(wallMillis);
            return false;
        }
        pixelsOfDay++;
        live.countPixel(day);
        return true;
    }

    private boolean hasRationLeft(long had, long most, int format) {
        if (had < most / SMALL_PART) {
            return pixelsOfDay < most;
        }
        long reserved = most / RESERVED_PART;
        return format >= Format.FORWARDED_EVENTS
                ? had < TIMES_LEFT * (most - reserved - pixelsOfDay)
                : pixelsOfDay < most - 2 * reserved;
    }

    /** @param reachedMillis only a time that has surely come may destroy anything */
    public void expire(long reachedMillis, long wallMillis) {
        byList.values().forEach(live -> live.expire(reachedMillis, wallMillis));
    }

    public void afterTimeWentBack(long wallMillis) {
        byList.values().forEach(live -> live.afterTimeWentBack(wallMillis));
    }

    LiveList put(LiveList live) {
        byList.put(live.list(), live);
        byPixel.put(live.pixel(), live);
        if (index != null) {
            index.put(live);
            index = index.isWorn() ? null : index;
        }
        return live;
    }

    void drop(long list) {
        LiveList live = byList.remove(list);
        if (live != null) {
            byPixel.remove(live.pixel());
            if (index != null) {
                index.drop(live);
            }
        }
    }

    void add(LiveList live, long user, long millis) {
        if (live.add(user, millis) && index != null) {
            index.add(live, user);
        }
    }

    void erase(long user, long untilMillis) {
        if (byList.isEmpty()) {
            return;
        }
        if (index == null || index.isWorn()) {
            index = new SampleIndex(byList.values());
        }
        index.mayHave(user).forEach(live -> live.erase(user, untilMillis));
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        out.number(day).number(pixelsOfDay).number(byList.size());
        pages.addAll(byList.values());
    }

    @Override
    public void read(WireReader in, SnapshotReader snapshot, boolean keepPages) throws IOException {
        day = in.amount();
        pixelsOfDay = in.amount();
        for (int left = in.index(); left > 0; left--) {
            put(LiveList.read(snapshot.next()));
        }
    }
}
