package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The times at which the win window was shortened while bids in long billing windows were open. Their stamps lead, so they
 * share periods with later bids of the shorter window. Such a period stays open for them alone, until its <em>second closing</em>.
 */
final class Shortenings {
    /** Earlier than any ledger time. */
    static final long NO_CLOSING = -1;

    /**
     * @param windowMillis the window before it
     * @param lastBidMillis the last stamp of a permit with that window
     * @param lastPeriod the last in which a long bid under such a permit has money
     */
    private record Shortening(long windowMillis, long lastBidMillis, long lastPeriod) {
        long firstPeriod() {
            return Timeline.periodOf(lastBidMillis + 1);
        }

        long closingMillis(long period) {
            return (period + 1) * Timeline.PERIOD_MILLIS + windowMillis + Timeline.GRACE_MILLIS;
        }

        long firstOpenPeriod(long ledgerMillis) {
            return Math.max(firstPeriod(), Timeline.periodOf(ledgerMillis - windowMillis - Timeline.GRACE_MILLIS));
        }
    }

    private final List<Shortening> all = new ArrayList<>();

    void add(long windowMillis, long lastBidMillis, long lastPeriod) {
        var added = new Shortening(windowMillis, lastBidMillis, lastPeriod);
        if (added.firstPeriod() <= lastPeriod) {
            all.add(added);
        }
    }

    /** The ledger time of a period's second closing for a generation's bids, or {@link #NO_CLOSING}. */
    long closingMillis(int generation, long period) {
        long millis = NO_CLOSING;
        for (int i = 0; i < all.size() && Windows.isLong(generation); i++) {
            Shortening each = all.get(i);
            if (period >= each.firstPeriod()
                    && period <= Math.min(each.lastPeriod, Periods.lastUnder(generation, each.lastBidMillis))) {
                millis = Math.max(millis, each.closingMillis(period));
            }
        }
        return millis;
    }

    /** The second closings after one ledger time, up to another. */
    LongList closingsBetween(long afterMillis, long toMillis) {
        var closings = new LongArrayList();
        for (Shortening each : all) {
            long end = Math.min(each.firstOpenPeriod(toMillis), each.lastPeriod + 1);
            for (long period = each.firstOpenPeriod(afterMillis); period < end; period++) {
                closings.add(each.closingMillis(period));
            }
        }
        return closings;
    }

    /** The oldest that awaits a second closing, or the largest number. */
    long firstOpenPeriod(long ledgerMillis) {
        long first = Long.MAX_VALUE;
        for (int i = 0; i < all.size(); i++) {
            long period = all.get(i).firstOpenPeriod(ledgerMillis);
            first = period <= all.get(i).lastPeriod ? Math.min(first, period) : first;
        }
        return first;
    }

    boolean awaitClosing(long ledgerMillis) {
        return firstOpenPeriod(ledgerMillis) < Long.MAX_VALUE;
    }

    void forgetBefore(long stampMillis) {
        all.removeIf(each -> each.lastPeriod < Timeline.periodOf(stampMillis));
    }

    void write(WireWriter out) {
        out.records(
                all,
                (item, each) -> item.number(each.windowMillis)
                        .number(each.lastBidMillis)
                        .number(each.lastPeriod));
    }

    void read(WireReader in) {
        if (in.more()) {
            all.addAll(in.records(item -> new Shortening(item.amount(), item.amount(), item.amount())));
        }
    }
}
