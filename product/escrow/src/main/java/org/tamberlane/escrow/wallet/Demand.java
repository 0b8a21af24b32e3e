package org.tamberlane.escrow.wallet;

import static org.tamberlane.escrow.lease.HeldAccount.BID;
import static org.tamberlane.escrow.lease.HeldAccount.SCARCE;
import static org.tamberlane.escrow.lease.HeldAccount.URGENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.Stream;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.RecentUse;
import org.tamberlane.escrow.table.Rows;

/**
 * What a bidder has seen of one campaign's demand in one billing window, whatever its leases and generations, and so how much a slice should
 * hold: the standing bids, because asking after a rare match is too late, plus about a second of the demand, paid for or
 * missed. A campaign that can afford few standing bids gets a page's worth where a user is browsing. While its money is
 * scarce, a slice that has gone unusually long without a match, or whose session is over, gives its money back.
 *
 * <p>This is a view of a row, at one moment of a clock that runs only under a permit. Without one no request is matched,
 * and demand that faded meanwhile would have to be learned anew, by running dry.
 */
final class Demand {
    /** The rows of all campaigns, and their clock. */
    static final class Table {
        /** The long windows in which any campaign has had a match. */
        final IntList longWindows = new IntArrayList();

        private final Rows[] byWindow =
                Stream.generate(() -> new Rows(WIDTH)).limit(Windows.COUNT).toArray(Rows[]::new);
        private long biddingNanos;
        private long advancedNanos;

        Table(long nowNanos) {
            advancedNanos = nowNanos;
        }

        /** Call it before the permit is replaced, too. */
        void advance(Permit permit, long nowNanos) {
            biddingNanos += Math.clamp(permit.untilNanos() - advancedNanos, 0, Math.max(0, nowNanos - advancedNanos));
            advancedNanos = nowNanos;
        }

        /** Whether a campaign should have a slice in a long window. */
        boolean isRecent(int campaign, int window) {
            Rows rows = byWindow[window];
            return campaign < rows.size() && biddingNanos < rows.page(campaign)[rows.start(campaign) + RECENT_UNTIL];
        }

        /** See {@link Rows#load(int)}. */
        long load(Slice slice) {
            return byWindow[slice.window()].load(slice.campaign());
        }

        Demand of(Slice slice) {
            Rows rows = byWindow[slice.window()];
            if (slice.window() != Windows.ORDINARY && rows.size() == 0) {
                longWindows.add(slice.window());
            }
            return new Demand(slice, rows.page(slice.campaign()), rows.start(slice.campaign()), biddingNanos);
        }
    }

    /**
     * How many misses a slice counts each time that it has all it asked for. After that it is passed over until more
     * money comes, so a campaign that is held back costs the bidding threads nothing.
     */
    private static final int MISSES_TO_COUNT = 64;

    private static final int SCARCE_MISSES_TO_COUNT = 4;

    /** Misses that have brought no money for this long have said all that they can. */
    private static final long UNPAID_COUNT_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    /** How much larger than seen the demand is taken to be, when there were too many misses to count. */
    private static final int UNCOUNTED_FACTOR = 8;

    /** Matches that come together are a page, and its user's next page will come here too, within about this long. */
    private static final long SESSION_NANOS = 20_000 * Terms.NANOS_PER_MILLI;

    /** For so long after a match in a long window, each new lease and generation opens a slice for it. */
    private static final long RECENT_NANOS = 86_400_000 * Terms.NANOS_PER_MILLI;

    private static final int MOST_PAGE_BIDS = 10;

    /** Savings that are not made up go to smaller bids after all, once nothing else has paid for one in this time. */
    private static final long NEXT_DIP_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    private static final int IDLE_GAPS = 3;
    private static final long LEAST_IDLE_NANOS = 300 * Terms.NANOS_PER_MILLI;

    // Columns
    private static final int RECENT = 0;
    private static final int PAGE_BIDS = RECENT + RecentUse.WIDTH;
    private static final int MATCHED = PAGE_BIDS + 1;

    /** Whether the last match came with another, or within a session of one. */
    private static final int REPEATED = MATCHED + 1;

    /** When the count of misses ends, or zero if there has been none since the last grant. */
    private static final int UNPAID_UNTIL = REPEATED + 1;

    private static final int QUIET_SINCE = UNPAID_UNTIL + 1;
    private static final int USUAL_GAP = QUIET_SINCE + 1;
    private static final int RECENT_UNTIL = USUAL_GAP + 1;
    private static final int LARGE_PAID_AT = RECENT_UNTIL + 1;
    private static final int LARGE = LARGE_PAID_AT + 1;
    private static final int WIDTH = LARGE + LargeDemand.WIDTH;

    private final Slice slice;
    private final long[] page;
    private final int start;
    private final long nowNanos;
    private final LargeDemand large;

    private Demand(Slice slice, long[] page, int start, long nowNanos) {
        this.slice = slice;
        this.page = page;
        this.start = start;
        this.nowNanos = nowNanos;
        this.large = new LargeDemand(page, start + LARGE, nowNanos);
    }

    void onOpened() {
        // By the last match, or each new lease would prolong every session that there has ever been.
        if (nowNanos - (get(RECENT_UNTIL) - RECENT_NANOS) > SESSION_NANOS) {
            set(PAGE_BIDS, 0);
        }
        set(QUIET_SINCE, nowNanos);
        set(UNPAID_UNTIL, 0);
        slice.countMisses(MISSES_TO_COUNT);
    }

    /** Called before the grant is deposited. */
    void onGrant() {
        set(UNPAID_UNTIL, 0);
        if (get(MATCHED) != 0 && slice.fundingState() == FundingState.NONE) {
            // It has been blind to matches since it ran dry.
            set(QUIET_SINCE, nowNanos);
        }
        if (slice.unmetNanoUsd() == 0) {
            slice.countMisses(missesToCount());
        }
    }

    /** Sets what the slice wants, and gives back any surplus. Says whether its large want has changed. */
    boolean resize(long newlyUsedNanoUsd) {
        long bid = slice.get(BID);
        observe(newlyUsedNanoUsd, slice.is(SCARCE));
        large.observe(slice, get(MATCHED) != 0 ? get(USUAL_GAP) : Long.MAX_VALUE);
        long forLarge = large.keptNanoUsd();
        long standing = Math.max(slice.standingBids(), get(PAGE_BIDS)) * bid;
        // The amounts from here on leave the savings out.
        long saved = setAside(standing + flowNanoUsd());
        long inUse = Math.max(bid, forLarge - saved) + flowNanoUsd();
        long target = inUse + standing - bid;
        long most = target + inUse;
        if (holdsScarceMoney() && nowNanos - get(QUIET_SINCE) > longestIdleNanos()) {
            slice.giveBack(slice.unspentNanoUsd() - large.keptNanoUsd());
            slice.countMisses(missesToCount());
            set(MATCHED, 0);
        } else if (slice.unspentNanoUsd() - saved > most) {
            slice.giveBack(slice.unspentNanoUsd() - saved - target);
            slice.wantUnspent(saved + target);
        }
        long expected = slice.unspentNanoUsd() - saved + slice.unmetNanoUsd();
        // A dry slice tells its broker of rising demand, however small that is beside the standing bids.
        long tolerance = (slice.availableNanoUsd() < bid ? inUse : target) / 4;
        if (expected < Math.max(target - tolerance, Math.min(standing, MOST_PAGE_BIDS * bid)) || expected > most) {
            slice.wantUnspent(saved + target);
        }
        if (slice.unmetNanoUsd() > 0) {
            // One match says little of where the next will be, so it is no reason to call money back from elsewhere.
            boolean expectsMore = get(REPEATED) != 0 || forLarge > 0 || slice.is(SCARCE);
            boolean isLow = slice.availableNanoUsd() < Math.max(inUse, get(PAGE_BIDS) * bid);
            slice.mark(URGENT, get(MATCHED) != 0 && expectsMore && isLow);
        }
        if (large.isDueToCount() && !slice.isCountingMisses()) {
            slice.countMisses(1);
        }
        long staysOrdinary = slice.is(SCARCE) ? 0 : Math.min(standing, slice.availableNanoUsd());
        return slice.wantLarge(large.want(flowNanoUsd() + staysOrdinary));
    }

    /** Whether time alone could change what the slice should hold. */
    boolean mayChange() {
        return holdsScarceMoney()
                || large.largestNanoUsd() > 0
                || slice.unspentNanoUsd() + slice.unmetNanoUsd() > slice.standingNanoUsd() + slice.get(BID);
    }

    /**
     * Keeps the price of a large impression from ordinary bids, or a rush would spend what a paced campaign has saved up.
     * They come first only once the budget itself runs short. Returns the savings.
     */
    private long setAside(long ordinaryNanoUsd) {
        if (!large.needsSavings()) {
            slice.giveBackSavings();
        } else if (slice.is(SCARCE)) {
            slice.releaseSavings();
        } else {
            slice.save(
                    Math.min(large.keptNanoUsd() - slice.savedNanoUsd(), slice.availableNanoUsd() - ordinaryNanoUsd));
        }
        if (slice.collect(Slice.LARGE_PAID) != 0) {
            set(LARGE_PAID_AT, nowNanos);
        }
        if (slice.savedNanoUsd() >= slice.get(Slice.BEFORE_DIP) || nowNanos - get(LARGE_PAID_AT) > NEXT_DIP_NANOS) {
            slice.set(Slice.BEFORE_DIP, 0);
        }
        return slice.savedNanoUsd();
    }

    /** @param onlyOrdinary a large miss must draw no pieces of money, which would be stranded here */
    private void observe(long newlyUsedNanoUsd, boolean onlyOrdinary) {
        long bid = Math.max(1, slice.get(BID));
        long largeMisses = slice.collect(Slice.LARGE_MISSES);
        long misses = Math.max(0, slice.collectMisses() - (onlyOrdinary ? largeMisses : 0));
        long missed = misses == 0 ? 0 : Math.min(misses, RecentUse.MOST_NANO_USD / bid) * bid;
        long seen = Math.min(newlyUsedNanoUsd, RecentUse.MOST_NANO_USD) + missed;
        if (nowNanos - get(QUIET_SINCE) > SESSION_NANOS) {
            set(PAGE_BIDS, 0);
        }
        if (seen > 0) {
            long gap = (nowNanos - get(QUIET_SINCE)) / Math.max(1, seen / bid / MOST_PAGE_BIDS);
            set(REPEATED, get(PAGE_BIDS) > 0 || seen > bid ? 1 : 0);
            set(PAGE_BIDS, Math.max(get(PAGE_BIDS), nextPageBids(seen / bid)));
            set(USUAL_GAP, get(USUAL_GAP) == 0 ? gap : (get(USUAL_GAP) + gap) / 2);
            set(QUIET_SINCE, nowNanos);
            set(MATCHED, 1);
            set(RECENT_UNTIL, nowNanos + RECENT_NANOS);
            boolean lostCount = misses > MISSES_TO_COUNT / 2 && !slice.isCountingMisses() && slice.savedNanoUsd() == 0;
            RecentUse.add(page, start + RECENT, lostCount ? UNCOUNTED_FACTOR * seen : seen, nowNanos);
        }
        if (misses > 0 && get(UNPAID_UNTIL) == 0) {
            set(UNPAID_UNTIL, nowNanos + UNPAID_COUNT_NANOS);
        } else if (misses > 0 && nowNanos > get(UNPAID_UNTIL)) {
            slice.countMisses(0);
        }
    }

    /** Where matches come in sessions, the usual gap takes in the time between those, when the user has gone. */
    private long longestIdleNanos() {
        long usual = LEAST_IDLE_NANOS + IDLE_GAPS * get(USUAL_GAP);
        return get(REPEATED) != 0 ? Math.min(usual, SESSION_NANOS) : usual;
    }

    private long flowNanoUsd() {
        return RecentUse.wholeBidsNanoUsd(page, start + RECENT, slice.get(BID), nowNanos);
    }

    /** A lone match may be no page at all, and one page's size says little of the next's. */
    private static int nextPageBids(long matches) {
        return matches <= 1 ? 2 : matches == 2 ? 6 : MOST_PAGE_BIDS;
    }

    /** Each miss costs a full match, and scarce money needs to know where there is demand more than how much. */
    private int missesToCount() {
        return slice.is(SCARCE) ? SCARCE_MISSES_TO_COUNT : MISSES_TO_COUNT;
    }

    private boolean holdsScarceMoney() {
        return slice.is(SCARCE) && slice.availableNanoUsd() > 0;
    }

    private long get(int column) {
        return page[start + column];
    }

    private void set(int column, long value) {
        page[start + column] = value;
    }
}
