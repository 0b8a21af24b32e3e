package org.tamberlane.escrow.quorum;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.FeedPosition;

/**
 * Tells a lost majority from an election, for an edit that has no hold to judge by. It asks only while no leader is in
 * reach, so a ledger that is slow but has one refuses nothing. Its holds forbid no bid.
 */
final class RollCall {
    /** One miss may be a pause of this process. */
    private static final int MISSES = 2;

    private final ReplicaEndpoint endpoint;
    private @Nullable PendingHold question;
    private int misses;

    RollCall(ReplicaEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    boolean fails(long nowNanos) {
        if (endpoint.view().leader() != null) {
            end(nowNanos);
            return false;
        }
        if (question != null && question.lacksMajority(nowNanos)) {
            misses++;
            withdraw(nowNanos);
        }
        if (question == null && misses < MISSES) {
            question = endpoint.hold(EditScope.NOTHING, true, nowNanos);
        }
        return misses >= MISSES;
    }

    void end(long nowNanos) {
        misses = 0;
        withdraw(nowNanos);
    }

    private void withdraw(long nowNanos) {
        if (question != null) {
            endpoint.settle(question, FeedPosition.START, nowNanos);
            question = null;
        }
    }
}
