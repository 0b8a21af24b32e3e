package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.lease.Account;
import org.tamberlane.escrow.lease.Lease;

/** A bidder's slice, as its broker knows it. */
final class Loan extends Account {
    final Pool pool;
    final Lease<Loan> lease;

    /** Whether it stands in its pool's queue. */
    boolean waiting;

    Loan(Pool pool, Lease<Loan> lease) {
        super(pool.campaign, pool.generation);
        this.pool = pool;
        this.lease = lease;
    }
}
