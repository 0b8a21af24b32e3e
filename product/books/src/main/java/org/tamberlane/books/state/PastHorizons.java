package org.tamberlane.books.state;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** How long after its bid a notice may have been taken in time, under any settings that have been in force since the bid. */
final class PastHorizons {
    private static final int MOST_HORIZONS = 1_000;

    /** By the last stamp that each was in force for. Later ones are shorter. */
    private final NavigableMap<Long, Long> millisByLastStamp = new TreeMap<>();

    /** Notes the settings that are in force for the stamps up to this one. */
    void note(BooksSettings settings, long stampMillis) {
        long millis = millisUnder(settings);
        while (!millisByLastStamp.isEmpty() && millisByLastStamp.lastEntry().getValue() <= millis) {
            millisByLastStamp.pollLastEntry();
        }
        millisByLastStamp.merge(stampMillis, millis, Math::max);
        if (millisByLastStamp.size() > MOST_HORIZONS) {
            long longest = millisByLastStamp.pollFirstEntry().getValue();
            millisByLastStamp.put(millisByLastStamp.firstKey(), longest);
        }
    }

    long longestSince(long stampMillis, BooksSettings now) {
        var past = millisByLastStamp.ceilingEntry(stampMillis);
        return Math.max(millisUnder(now), past == null ? 0 : past.getValue());
    }

    void write(WireWriter out) {
        out.list(
                millisByLastStamp.entrySet(),
                (item, each) -> item.number(each.getKey()).number(each.getValue()));
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            millisByLastStamp.put(in.amount(), in.amount());
        }
    }

    /** The horizon never passes a period that is open. */
    private static long millisUnder(BooksSettings settings) {
        return Math.max(
                settings.horizonMillis(), settings.winWindowMillis() + Timeline.PERIOD_MILLIS + Timeline.GRACE_MILLIS);
    }
}
