package org.tamberlane.escrow.lease;

import org.jspecify.annotations.Nullable;

/** The money behind a set of leases: the ledger's budgets, or a broker's pools. */
public interface Grantor<A extends Account> {
    /** A new, empty account, or null unless this is the campaign's current generation. */
    @Nullable
    A open(Lease<A> lease, int campaign, int generation);

    /**
     * An account's totals have just changed. The money newly used was spent under {@link Account#usedStampMillis} at
     * the latest.
     */
    void reported(Lease<A> lease, A account, long newlyUsedNanoUsd, long newlyReturnedNanoUsd);
}
