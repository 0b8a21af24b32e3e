package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;

/**
 * The periods that had closed at some time.
 *
 * @param firstOpen all before this one
 * @param ahead and these later ones, whose window was shorter
 */
record ClosedPeriods(long firstOpen, LongSortedSet ahead) {
    /** For each unbroken run of periods that have closed since then, the period that follows it. */
    LongList endsOfRunsSince(ClosedPeriods then) {
        // A run ends where the periods are open now, or were closed already.
        var ends = new LongArrayList(then.ahead);
        ends.add(firstOpen);
        ends.addAll(endsOfRunsAhead());
        ends.removeIf(end -> !contains(end - 1) || then.contains(end - 1));
        return ends;
    }

    /** For each unbroken run of periods that have closed ahead, the period that follows it. */
    LongList endsOfRunsAhead() {
        if (ahead.isEmpty()) {
            return new LongArrayList();
        }
        return LongArrayList.toList(ahead.longStream().map(period -> period + 1).filter(end -> !contains(end)));
    }

    /** The period that follows them all. */
    long end() {
        return ahead.isEmpty() ? firstOpen : ahead.lastLong() + 1;
    }

    private boolean contains(long period) {
        return period < firstOpen || ahead.contains(period);
    }
}
