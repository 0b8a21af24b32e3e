package org.tamberlane.books.state;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What dead holders had of a campaign's money. It is held as if it had been bid, but will get no wins. Like {@link
 * WinTimes}, this only advises the pacer, and is in no snapshot.
 */
final class Forfeits {
    private final NavigableMap<Long, Long> nanoUsdByPeriod = new TreeMap<>();

    void note(long stampMillis, long nanoUsd, Timeline timeline) {
        if (nanoUsd > 0) {
            nanoUsdByPeriod.keySet().removeIf(period -> !timeline.isOpen(period));
            nanoUsdByPeriod.merge(Timeline.periodOf(stampMillis), nanoUsd, Long::sum);
        }
    }

    /** What is still held under stamps since a ledger time. */
    long sinceNanoUsd(long stampMillis, Timeline timeline) {
        if (nanoUsdByPeriod.isEmpty()) {
            return 0;
        }
        long sum = 0;
        for (var entry : nanoUsdByPeriod.tailMap(Timeline.periodOf(stampMillis)).entrySet()) {
            long period = entry.getKey();
            sum += timeline.isOpen(period) ? OpenPeriods.partSince(stampMillis, period, entry.getValue()) : 0;
        }
        return sum;
    }
}
