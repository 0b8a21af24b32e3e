package org.tamberlane.books.released;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The latest arrivals that were counted as refused before format 9, each with its UTC day. Bidders, brokers and spools repeat a notice
 * with its taker and time unchanged, which tells their copies from the exchange's own repeats.
 */
public final class RecentRefusals {
    public static final long UNKNOWN = -1;

    private static final int MOST = 32_768;

    private final Long2LongLinkedOpenHashMap dayByArrival = new Long2LongLinkedOpenHashMap();

    public RecentRefusals() {
        dayByArrival.defaultReturnValue(UNKNOWN);
    }

    /** Returns whether it is new. */
    public boolean add(NoticeFields notice, long utcDay) {
        boolean isNew = dayByArrival.putIfAbsent(arrivalOf(notice), utcDay) == UNKNOWN;
        if (dayByArrival.size() > MOST) {
            dayByArrival.removeFirstLong();
        }
        return isNew;
    }

    /** Returns the day on which it was counted, or {@link #UNKNOWN}. */
    public long remove(NoticeFields notice) {
        return dayByArrival.isEmpty() ? UNKNOWN : dayByArrival.remove(arrivalOf(notice));
    }

    public void write(WireWriter out) {
        out.list(
                dayByArrival.long2LongEntrySet(),
                (item, each) -> item.number(each.getLongKey()).number(each.getLongValue()));
    }

    public void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            dayByArrival.put(in.amount(), in.amount());
        }
    }

    /** It is stored, so it must never change. */
    private static long arrivalOf(NoticeFields notice) {
        long hash = 0;
        for (long part : new long[] {
            notice.lease(),
            notice.thread(),
            notice.number(),
            notice.kind().ordinal(),
            notice.taker(),
            notice.timeMillis()
        }) {
            hash = HashCommon.murmurHash3(hash + part + 1);
        }
        return hash >>> 1;
    }
}
