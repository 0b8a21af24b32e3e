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

    /** Decides what to ask of the ledger and what to give back, and says whether either changed. */
    boolean resize(long nowNanos) {
        long free = freeNanos();
        if (isRecalled()) {
            returnedNanos += free;
            return free > 0;
        }
        boolean scarce = listing().scarce();
        long reserve = scarce
                ? 0
                : RESERVE_SECONDS * recentUse.wholeBidsNanos(listing().bidNanos(), nowNanos);
        long unmet = urgentLoans.unmetNanos() + (scarce ? 0 : standingLoans.unmetNanos());
        long slack = scarce ? 0 : reserve + listing().bidNanos();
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
        // Once the ledger is holding the campaign back, only a much larger want is worth telling it of.
        long leastSpare = nowNanos - satisfiedNanos > HELD_BACK_NANOS ? -unmetNanos() : reserve / 2;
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
