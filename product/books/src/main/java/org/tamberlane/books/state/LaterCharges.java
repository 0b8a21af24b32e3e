package org.tamberlane.books.state;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What a campaign's days have been charged since they became final, less what they were refunded. Most campaigns have none. */
record LaterCharges(SortedMap<Integer, Long> nanoUsdByDay) {
    static final LaterCharges NONE = new LaterCharges(Collections.emptySortedMap());

    /** More than the history has. They go by their count, so that no wrong date can expire them. */
    private static final int MOST_DAYS = 100;

    static Tag<LaterCharges> tag(int number) {
        return new Tag<>(number, NONE, LaterCharges::write, LaterCharges::read);
    }

    /** False for a day that may have been forgotten. */
    boolean knows(int epochDay) {
        return nanoUsdByDay.size() < MOST_DAYS || epochDay >= nanoUsdByDay.firstKey();
    }

    long nanoUsd(int epochDay) {
        return nanoUsdByDay.getOrDefault(epochDay, 0L);
    }

    LaterCharges plus(int epochDay, long nanoUsd) {
        NavigableMap<Integer, Long> sums = new TreeMap<>(nanoUsdByDay);
        sums.merge(epochDay, nanoUsd, Long::sum);
        if (sums.size() > MOST_DAYS) {
            sums.pollFirstEntry();
        }
        return new LaterCharges(sums);
    }

    private static void write(WireWriter out, LaterCharges charges) {
        out.list(
                charges.nanoUsdByDay.entrySet(),
                (item, each) -> item.number(each.getKey()).difference(each.getValue()));
    }

    private static LaterCharges read(WireReader in) {
        SortedMap<Integer, Long> sums = new TreeMap<>();
        for (int left = in.index(); left > 0; left--) {
            sums.put(in.index(), in.difference());
        }
        return new LaterCharges(sums);
    }
}
