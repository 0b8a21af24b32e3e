package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The win windows that bids may still be open under, so that a change holds each bid for what its permit promised. */
final class PastWindows {
    /** The last period of a window, and the ledger time from which no more bids are made in it. */
    record LastPeriod(long period, long endMillis) {}

    /**
     * A window, and the range of the stamps that it was promised with.
     *
     * @param bidUntilMillis when its last permit runs out, or zero if only the end of its last period tells
     */
    private record Past(long windowMillis, long firstStampMillis, long lastStampMillis, long bidUntilMillis) {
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
        past.add(new Past(windowMillis, presentFromMillis, lastStampMillis, 0));
        presentFromMillis = ledgerMillis;
    }

    /**
     * Ends the present window with a period, so that the next has its periods to itself. Returns false, and changes
     * nothing, if stamps would run too far ahead, as for the third change within a few seconds.
     */
    boolean endWithPeriod(long windowMillis, long ledgerMillis, long permitsUntilMillis) {
        long nextMillis =
                (Timeline.periodOf(Math.max(permitsUntilMillis, presentFromMillis)) + 1) * Timeline.PERIOD_MILLIS;
        if (nextMillis - ledgerMillis > Terms.MOST_STAMP_LEAD_MILLIS) {
            return false;
        }
        past.add(new Past(windowMillis, presentFromMillis, nextMillis - 1, permitsUntilMillis));
        presentFromMillis = nextMillis;
        return true;
    }

    /** No bid of the present window has an older stamp. */
    long presentFromMillis() {
        return presentFromMillis;
    }

    void forgetPassed(long nowMillis) {
        past.removeIf(each -> each.hasPassed(nowMillis));
    }

    long shortestMillis(long presentWindowMillis) {
        return past.stream().mapToLong(Past::windowMillis).reduce(presentWindowMillis, Math::min);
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
    List<LastPeriod> lastPeriods() {
        SortedMap<Long, Long> endByPeriod = new TreeMap<>();
        for (Past each : past) {
            long period = Math.max(Timeline.periodOf(each.lastStampMillis), orderedBelowPeriod - 1);
            endByPeriod.merge(
                    period,
                    each.bidUntilMillis > 0 ? each.bidUntilMillis + 1 : (period + 1) * Timeline.PERIOD_MILLIS,
                    Math::max);
        }
        return endByPeriod.entrySet().stream()
                .map(each -> new LastPeriod(each.getKey(), each.getValue()))
                .toList();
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
        out.number(presentFromMillis).records(past, (item, each) -> {
            item.number(each.windowMillis).number(each.firstStampMillis).number(each.lastStampMillis);
            item.number(each.bidUntilMillis);
        });
        out.number(orderedBelowPeriod);
    }

    void read(WireReader in) {
        presentFromMillis = in.amount();
        past.addAll(in.records(
                item -> new Past(item.amount(), item.amount(), item.amount(), item.more() ? item.amount() : 0)));
        orderedBelowPeriod = in.more() ? in.amount() : 0;
    }
}
