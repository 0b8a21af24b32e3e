package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Where a paced campaign's plan stood at a wall time. The plan goes on from the latest mark, which no edit and no change
 * of leader moves. The books only store it.
 *
 * @param plannedNanoUsd what the day should have been charged by then
 * @param perSecondNanoUsd how fast that was rising
 * @param aheadNanoUsd zero, but in marks up to format 6, whose pacer kept its overshoot here
 * @param firstBidMillis about when the day's bidding began, or zero if it had not
 * @param delaySeconds how long after its recent bids their ads could be shown, which ends the plan that much sooner
 * @param savedNanoUsd what the plan let out and the campaign left, which is kept for a large bid
 */
public record PlanMark(
        long wallMillis,
        long plannedNanoUsd,
        long perSecondNanoUsd,
        long aheadNanoUsd,
        long firstBidMillis,
        int delaySeconds,
        long savedNanoUsd) {
    /** With nothing saved. */
    public PlanMark(
            long wallMillis,
            long plannedNanoUsd,
            long perSecondNanoUsd,
            long aheadNanoUsd,
            long firstBidMillis,
            int delaySeconds) {
        this(wallMillis, plannedNanoUsd, perSecondNanoUsd, aheadNanoUsd, firstBidMillis, delaySeconds, 0);
    }

    public double perMilli() {
        return (double) perSecondNanoUsd / 1_000;
    }

    /** Where a straight line from this mark is at a later wall time. */
    public double plannedAt(long laterMillis) {
        return (double) plannedNanoUsd + perMilli() * (double) Math.max(0, laterMillis - wallMillis);
    }

    /** How long the day's bidding has gone on by a later wall time. */
    public long biddingMillisAt(long laterMillis) {
        return firstBidMillis == 0 ? 0 : Math.max(0, laterMillis - firstBidMillis);
    }

    public static void write(WireWriter out, PlanMark mark) {
        out.number(mark.wallMillis).number(mark.plannedNanoUsd).number(mark.perSecondNanoUsd);
        out.number(mark.aheadNanoUsd).number(mark.firstBidMillis);
        out.number(mark.delaySeconds);
        if (out.fills() || mark.savedNanoUsd > 0) {
            out.number(mark.savedNanoUsd);
        }
    }

    public static PlanMark read(WireReader in) {
        return new PlanMark(
                in.amount(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.more() ? in.index() : 0,
                in.more() ? in.amount() : 0);
    }
}
