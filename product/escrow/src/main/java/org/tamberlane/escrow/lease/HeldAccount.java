package org.tamberlane.escrow.lease;

import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Totals;
import org.tamberlane.escrow.table.Rows;

/** An account at the holder's end, with what it needs of its generation's latest listing. */
public class HeldAccount extends Totals {
    /** The newest stamp under which any of the used money may have been spent. */
    public static final int USED_STAMP = Totals.WIDTH;

    /** See {@link Report#forfeitedNanoUsd}. */
    public static final int FORFEITED = USED_STAMP + 1;

    static final int REPORTED_USED = FORFEITED + 1;
    static final int STANDING_BIDS = REPORTED_USED + 1;
    private static final int LEAST_LARGE = STANDING_BIDS + 1;
    private static final int MOST_LARGE = LEAST_LARGE + 1;
    private static final int FLAGS = MOST_LARGE + 1;

    // Bidding threads use these, so they lie next to a slice's own.

    /** See {@link ShowingDelay}. */
    public static final int DELAY_SECONDS = FLAGS + 1;

    /** See {@link Report#exchangeMark}. */
    public static final int EXCHANGE_MARK = DELAY_SECONDS + 1;

    public static final int BID = EXCHANGE_MARK + 1;

    /** The campaign above the generation. */
    public static final int KEY = BID + 1;

    public static final int HELD_WIDTH = KEY + 1;

    // Flags

    /** Requests are waiting for what is wanted. Short money goes to urgent accounts first. */
    public static final int URGENT = 1;

    /** The holder has stopped spending this account for good. */
    public static final int RECALLED = 2;

    public static final int SCARCE = 4;

    /** The row has an account. */
    public static final int OPEN = 8;

    public HeldAccount(Rows rows, int row) {
        super(rows, row);
    }

    public final int campaign() {
        return (int) (get(KEY) >>> Integer.SIZE);
    }

    public final int generation() {
        return (int) get(KEY);
    }

    /** See {@link Windows}. */
    public final int window() {
        return Windows.of(generation());
    }

    public final boolean is(int flag) {
        return (get(FLAGS) & flag) != 0;
    }

    public final void mark(int flag, boolean isSo) {
        set(FLAGS, isSo ? get(FLAGS) | flag : get(FLAGS) & ~flag);
    }

    /** How many bids each bidder keeps ready. */
    public final long standingBids() {
        return get(STANDING_BIDS);
    }

    public final long standingNanoUsd() {
        return get(STANDING_BIDS) * get(BID);
    }

    /** Used since it was last queued for a report. */
    public final long unreportedNanoUsd() {
        return get(USED) - get(REPORTED_USED);
    }

    /** Says whether the grantor must be told. A small change is passed over, unless every bid's worth counts. */
    public final boolean wantLarge(LargeWant want) {
        boolean isStale = is(SCARCE) || unspentNanoUsd() >= get(LEAST_LARGE);
        long small = isStale ? 0 : get(LEAST_LARGE) / 8;
        boolean isNews = Math.abs(want.leastNanoUsd() - get(LEAST_LARGE)) > small
                || Math.abs(want.mostNanoUsd() - get(MOST_LARGE)) > small;
        if (isNews) {
            set(LEAST_LARGE, want.leastNanoUsd());
            set(MOST_LARGE, want.mostNanoUsd());
        }
        return isNews;
    }

    /** The part of its want that the grantor adds by itself. */
    protected long unspokenNanoUsd() {
        return 0;
    }

    /** See {@link Report#forfeitAgeMillis}. */
    protected long forfeitAgeMillis() {
        return 0;
    }

    final Report report() {

        return new Report(
                campaign(),
                generation(),
                get(USED),
                get(RETURNED),
                get(WANTED) - unspokenNanoUsd(),
                is(URGENT),
                get(USED_STAMP),
                get(FORFEITED),
                (int) Math.max(0, get(DELAY_SECONDS)),
                forfeitAgeMillis(),
                is(RECALLED) ? LargeWant.NONE : LargeWant.of(get(LEAST_LARGE), get(MOST_LARGE)),
                (int) get(EXCHANGE_MARK));
    }

    static long key(int campaign, int generation) {
        return (long) campaign << Integer.SIZE | generation;
    }
}
