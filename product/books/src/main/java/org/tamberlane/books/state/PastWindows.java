package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The win windows that bids may still be open under, so that a change holds each bid for what its permit promised. */
final class PastWindows {
    /** A window, and the range of the stamps that it was promised with. */
    private record Past(long windowMillis, long firstStampMillis, long lastStampMillis) {
        boolean hasPassed(long nowMillis) {
            return nowMillis - windowMillis > lastStampMillis;
        }
    }

    private final List<Past> past = new ArrayList<>();
    private long presentFromMillis;

    /** The periods before this one close in order, as they began under a format in which all did. */
    private long orderedBelowPeriod;

    /** Ends the present window, which no stamp after {@code lastStampMillis} will come with. */
    void end(long windowMillis, long ledgerMillis, long lastStampMillis) {
        past.add(new Past(windowMillis, presentFromMillis, lastStampMillis));
        presentFromMillis = ledgerMillis;
    }

    void forgetPassed(long nowMillis) {
        past.removeIf(each -> each.hasPassed(nowMillis));
    }

    /** The oldest stamp whose window has not passed by this time. */
    long oldestOpenStampMillis(long nowMillis, long presentWindowMillis) {
        long oldest = Math.max(presentFromMillis, nowMillis - presentWindowMillis);
        for (Past each : past) {
            if (!each.hasPassed(nowMillis)) {
                oldest = Math.min(oldest, Math.max(each.firstStampMillis, nowMillis - each.windowMillis));
            }
        }
        return oldest;
    }

    /** Notes that the periods up to this stamp's must wait for all older ones. */
    void keepOrderUpTo(long stampMillis) {
        orderedBelowPeriod = past.isEmpty() ? 0 : Timeline.periodOf(stampMillis) + 1;
    }

    /** The periods in which a window was last promised, oldest first. No period closes ahead of older ones without any. */
    long[] lastPeriods() {
        return past.stream()
                .mapToLong(each -> Math.max(Timeline.periodOf(each.lastStampMillis), orderedBelowPeriod - 1))
                .distinct()
                .sorted()
                .toArray();
    }

    boolean isEmpty() {
        return past.isEmpty();
    }

    /** The last time at which some stamp of a period is still in its window. */
    long openUntilMillis(long period, long presentWindowMillis) {
        long lastMillis = (period + 1) * Timeline.PERIOD_MILLIS - 1;
        long untilMillis = lastMillis >= presentFromMillis ? lastMillis + presentWindowMillis : Long.MIN_VALUE;
        for (Past each : past) {
            if (each.firstStampMillis <= lastMillis
                    && (period <= Timeline.periodOf(each.lastStampMillis) || period < orderedBelowPeriod)) {
                untilMillis = Math.max(untilMillis, Math.min(lastMillis, each.lastStampMillis) + each.windowMillis);
            }
        }
        return untilMillis;
    }

    void write(WireWriter out) {
        out.number(presentFromMillis)
                .records(
                        past,
                        (item, each) -> item.number(each.windowMillis)
                                .number(each.firstStampMillis)
                                .number(each.lastStampMillis));
        if (orderedBelowPeriod > 0) {
            out.number(orderedBelowPeriod);
        }
    }

    void read(WireReader in) {
        presentFromMillis = in.amount();
        past.addAll(in.records(item -> new Past(item.amount(), item.amount(), item.amount())));
        orderedBelowPeriod = in.more() ? in.amount() : 0;
    }
}
