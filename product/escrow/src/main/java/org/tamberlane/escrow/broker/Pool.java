package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.lease.RecentUse;
import org.tamberlane.escrow.message.Listing;

/**
 * A broker's account with the ledger, and the loans made from it. Its {@code usedNanos} is the sum of theirs. It keeps
 * a reserve, so that most refills need no trip to the ledger. While money is scarce it keeps none, and serves only
 * urgent loans.
 */
final class Pool extends HeldAccount {
    private static final int RESERVE_SECONDS = 2;

    /** Slow use comes in clumps. So the reserve is also as many bids as the pool has used, within these bounds. */
    private static final int LEAST_CUSHION_BIDS = 4;

    private static final int MOST_CUSHION_BIDS = 16;

    /** A surplus this small can wait for the next report of what was used. */
    private static final int WAITING_SURPLUS_BIDS = 8;

    private static final long HELD_BACK_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private final LoanQueue urgentLoans = new LoanQueue();
    private final LoanQueue standingLoans = new LoanQueue();
    private final RecentUse recentUse = new RecentUse();

    /** Unspent money in bidders' hands. */
    private long lentNanos;

    /** When it last had all that it wanted. */
    private long satisfiedNanos;

    /** Kept by the treasury: whether it is due another look. */
    boolean underReview;

    Pool(Listing listing) {
        super(listing);
    }

    void onReport(Loan loan, long newlyUsedNanos, long newlyReturnedNanos, long nowNanos) {
        if (newlyUsedNanos > 0) {
            usedNanos += newlyUsedNanos;
            usedStampMillis = Math.max(usedStampMillis, loan.usedStampMillis);
        }
        lentNanos -= newlyUsedNanos + newlyReturnedNanos;
        recentUse.add(newlyUsedNanos, nowNanos);
        (loan.urgent ? urgentLoans : standingLoans).place(loan);
    }

    void lend() {
        if (isRecalled()) {
            return;
        }
        long bid = Math.max(1, listing().bidNanos());
        lentNanos += urgentLoans.serve(freeNanos(), bid);
        if (!listing().scarce()) {
            lentNanos += standingLoans.serve(freeNanos(), bid);
        }
    }

    /**
     * Decides what to ask of the ledger and what to give back, and says whether either changed. Each change costs every
     * replica a report, so small ones are made only when a report is due anyway.
     */
    boolean resize(boolean reportIsDue, long nowNanos) {
        long free = freeNanos();
        if (isRecalled()) {
            returnedNanos += free;
            return free > 0;
        }
        boolean scarce = listing().scarce();
        long bid = listing().bidNanos();
        long flow = scarce ? 0 : recentUse.wholeBidsNanos(bid, nowNanos);
        long cushion =
                scarce || usedNanos == 0 ? 0 : Math.clamp(usedNanos, LEAST_CUSHION_BIDS * bid, MOST_CUSHION_BIDS * bid);
        long reserve = Math.max(RESERVE_SECONDS * flow, cushion);
        long unmet = urgentLoans.unmetNanos() + (scarce ? 0 : standingLoans.unmetNanos());
        long waiting = reportIsDue || usedNanos == 0 ? 0 : WAITING_SURPLUS_BIDS * bid;
        long slack = scarce ? 0 : RESERVE_SECONDS * flow + bid + waiting;
        boolean surplus = scarce ? free > 0 : free > unmet + reserve + slack;
        if (surplus) {
            returnedNanos += scarce ? free : free - unmet - reserve;
        }
        long needed = usedNanos + returnedNanos + lentNanos + unmet;
        long spare = Math.max(wantedNanos, grantedNanos) - needed;
        boolean nowUrgent = urgentLoans.unmetNanos() > 0;
        if (unmetNanos() == 0) {
            satisfiedNanos = nowNanos;
        }
        long lowReserve = reportIsDue ? reserve - reserve / 4 : flow;
        // Once the ledger is holding the campaign back, only a much larger want is worth telling it of.
        long leastSpare = nowNanos - satisfiedNanos > HELD_BACK_NANOS ? -unmetNanos() : lowReserve;
        boolean reask =
                spare < leastSpare || (unmetNanos() > 0 && (spare > reserve + slack + unmet || nowUrgent != urgent));
        if (surplus || reask) {
            wantedNanos = needed + reserve;
            urgent = nowUrgent;
        }
        return surplus || reask;
    }

    boolean isIdle(long nowNanos) {
        return isRecalled() || recentUse.wholeBidsNanos(listing().bidNanos(), nowNanos) == 0;
    }

    private long freeNanos() {
        return unspentNanos() - lentNanos;
    }
}
