package org.tamberlane.escrow.broker;

import java.util.ArrayDeque;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.lease.RecentUse;
import org.tamberlane.escrow.message.Listing;

/** A broker's account with the ledger, and the loans made from it. Its {@code usedNanos} is the sum of theirs. */
final class Pool extends HeldAccount {
    private static final int RESERVE_SECONDS = 2;
    private static final int RESERVE_BIDS = 2;

    private final ArrayDeque<Loan> queue = new ArrayDeque<>(1);
    private final RecentUse recentUse = new RecentUse();

    /** Unspent money in bidders' hands. */
    private long lentNanos;

    /** What the bidders want and don't have. */
    private long unmetLoansNanos;

    /** Kept by the treasury: whether it is due another look. */
    boolean underReview;

    Pool(Listing listing) {
        super(listing);
    }

    long freeNanos() {
        return unspentNanos() - lentNanos;
    }

    void onReport(Loan loan, long newlyUsedNanos, long newlyReturnedNanos, long unmetBeforeNanos, long nowNanos) {
        usedNanos += newlyUsedNanos;
        lentNanos -= newlyUsedNanos + newlyReturnedNanos;
        unmetLoansNanos += loan.unmetNanos() - unmetBeforeNanos;
        recentUse.add(newlyUsedNanos, nowNanos);
        enqueue(loan);
    }

    /** Lends to the waiting bidders in turn, in whole bids when there is not enough for all. */
    void lend() {
        long bid = Math.max(1, listing().bidNanos());
        while (!isRecalled() && !queue.isEmpty()) {
            long free = freeNanos();
            long share = free >= unmetLoansNanos ? free : Math.max(1, free / bid / queue.size()) * bid;
            long more = Math.min(queue.getFirst().unmetNanos(), share);
            if (more > free) {
                return;
            }
            Loan loan = queue.removeFirst();
            loan.waiting = false;
            if (more > 0) {
                loan.lease.grant(loan, more);
                lentNanos += more;
                unmetLoansNanos -= more;
                enqueue(loan);
            }
        }
    }

    /** Decides what to ask of the ledger and what to give back, and says whether either changed. */
    boolean resize(long nowNanos) {
        long free = freeNanos();
        if (isRecalled()) {
            queue.clear();
            returnedNanos += free;
            return free > 0;
        }
        long reserve = RESERVE_BIDS * listing().bidNanos() + RESERVE_SECONDS * recentUse.nanosPerSecond(nowNanos);
        boolean surplus = free > unmetLoansNanos + 2 * reserve;
        if (surplus) {
            returnedNanos += free - unmetLoansNanos - reserve;
        }
        long needed = usedNanos + returnedNanos + lentNanos + unmetLoansNanos;
        long spare = Math.max(wantedNanos, grantedNanos) - needed;
        if (surplus || spare < reserve / 2 || (unmetNanos() > 0 && spare > 2 * reserve)) {
            wantedNanos = needed + reserve;
            return true;
        }
        return false;
    }

    boolean isIdle(long nowNanos) {
        return isRecalled() || recentUse.nanosPerSecond(nowNanos) < listing().bidNanos() / 2 + 1;
    }

    private void enqueue(Loan loan) {
        if (!loan.waiting && loan.unmetNanos() > 0) {
            loan.waiting = true;
            queue.addLast(loan);
        }
    }
}
