package org.tamberlane.books.state;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The times at which bidders fell silent, by themselves or with their broker. Such a bidder may have taken the win of any open
 * bid, and claimed nothing yet, so the periods that close meanwhile keep their money. The wait ends as soon as the
 * same bidders are there again, with no win left to forward.
 *
 * <p>Some of that money is the lost node's own, which is due back. So the earliest loss ends the wait, and a later one gets
 * the rest of its time only once all that money has returned.
 */
final class LostBidders {
    /** A broker's word on a loss comes within a lease on each link, under a stamp up to a lease old. It then only repeats it. */
    private static final long NEWS_MILLIS = 3 * Terms.LEASE_MILLIS;

    /**
     * @param names the {@link Attendance} when it was last heard
     * @param isBack that has been complete since
     */
    private record Loss(long heardMillis, long windowMillis, int names, boolean isBack) {
        Loss with(boolean back) {
            return back == isBack ? this : new Loss(heardMillis, windowMillis, names, back);
        }
    }

    private static final Tag<List<Loss>> LOSSES = Tag.ofList(
            1,
            (out, loss) -> out.number(loss.heardMillis)
                    .number(loss.windowMillis)
                    .number(loss.names)
                    .flag(loss.isBack),
            in -> new Loss(in.amount(), in.amount(), (int) in.number(), in.flag()));
    private static final Tag<Boolean> KEEPS = Tag.ofFlag(2);
    private static final Tag<Long> SINCE_PERIOD = Tag.ofLong(3);

    private final NavigableMap<Long, Loss> byHeardMillis = new TreeMap<>();
    private final Attendance attendance = new Attendance();
    private final Timeline timeline;
    private boolean keeps;
    private long sincePeriod;

    LostBidders(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Takes a lease's newest call, or {@link RollCall#NONE} when it ends. */
    void hear(long lease, RollCall call) {
        if (timeline.format() >= Format.SILENT_MONEY) {
            add(call.lostStampMillis() - Terms.PERMIT_MILLIS);
            attendance.hear(lease, call, timeline.ledgerMillis());
            attendance.forgetBefore(timeline.ledgerMillis() - NEWS_MILLIS);
        }
    }

    /** Takes the ledger time at which a lost bidder, or its lost broker, was last heard. */
    void add(long heardMillis) {
        long now = timeline.ledgerMillis();
        if (timeline.format() < Format.SILENT_MONEY
                || heardMillis < Math.max(0, now - NEWS_MILLIS)
                || heardMillis > now) {
            return;
        }
        if (byHeardMillis.isEmpty()) {
            sincePeriod = timeline.closedPeriods().end();
        }
        byHeardMillis.computeIfAbsent(
                heardMillis,
                _ -> new Loss(heardMillis, timeline.shortestWindowMillis(), attendance.namesAt(heardMillis), false));
    }

    /** Follows a step of ledger time, and says whether the wait has just ended. */
    boolean review() {
        if (byHeardMillis.isEmpty()) {
            return false;
        }
        boolean kept = keeps;
        byHeardMillis.replaceAll((_, loss) -> loss.with(isBack(loss)));
        keeps = byHeardMillis.values().stream().allMatch(this::mayWait)
                && !byHeardMillis.values().stream().allMatch(Loss::isBack);
        byHeardMillis.values().removeIf(loss -> !mayWait(loss) && hasReturned(loss));
        if (!keeps) {
            sincePeriod = byHeardMillis.isEmpty() ? 0 : timeline.closedPeriods().end();
        }
        return kept && !keeps;
    }

    void clear() {
        byHeardMillis.clear();
        keeps = false;
        sincePeriod = 0;
    }

    /** Whether the closed periods from {@link #sincePeriod} on keep their money. */
    boolean keeps() {
        return keeps;
    }

    long sincePeriod() {
        return sincePeriod;
    }

    /** The shortest that an open bid had at the earliest loss. Ask only while it {@link #keeps}. */
    long windowMillis() {
        return byHeardMillis.firstEntry().getValue().windowMillis;
    }

    void write(WireWriter out) {
        out.tagged(LOSSES, List.copyOf(byHeardMillis.values()));
        out.tagged(KEEPS, keeps).tagged(SINCE_PERIOD, sincePeriod);
        attendance.write(out);
    }

    void read(WireReader in) {
        in.tagged(LOSSES).forEach(loss -> byHeardMillis.put(loss.heardMillis, loss));
        keeps = in.tagged(KEEPS);
        sincePeriod = in.tagged(SINCE_PERIOD);
        attendance.read(in);
    }

    /** While it is news, a broker may still count another bidder that fell silent at the same time. */
    private boolean isBack(Loss loss) {
        return (loss.isBack && loss.heardMillis < timeline.ledgerMillis() - NEWS_MILLIS)
                || attendance.isComplete(loss.names);
    }

    /** Another bidder may have died up to a lease earlier, and its broker before it could say so. */
    private boolean mayWait(Loss loss) {
        return timeline.ledgerMillis()
                < timeline.returnDueMillis(loss.heardMillis, loss.windowMillis) - Terms.LEASE_MILLIS;
    }

    /** Whether its last bids' periods have closed, and its claims have expired. */
    private boolean hasReturned(Loss loss) {
        long lastStampMillis = loss.heardMillis + Terms.BROKER_PERMIT_MILLIS;
        return timeline.firstOpenPeriod() > Timeline.periodOf(lastStampMillis)
                && timeline.ledgerMillis() >= timeline.returnDueMillis(lastStampMillis, loss.windowMillis);
    }
}
