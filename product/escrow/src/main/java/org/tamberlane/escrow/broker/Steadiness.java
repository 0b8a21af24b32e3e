package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.Terms;

/**
 * Whether a permit has been ample for a while. After an outage of the ledger every bidder is looking for a better
 * broker, and waiting a little lets each find that its own is back too.
 */
final class Steadiness {
    /** After an outage, new bidders are taken on once permits have come steadily for this long. */
    private static final long STEADY_NANOS = 600 * Terms.NANOS_PER_MILLI;

    private long steadySinceNanos;
    private boolean ample;

    Steadiness(long nowNanos) {
        steadySinceNanos = nowNanos;
    }

    /** @param hasHadBidders if not, the permit is the first, and nobody need wait */
    void review(long untilNanos, boolean hasHadBidders, long nowNanos) {
        ample = untilNanos - nowNanos > Terms.LOW_PERMIT_MILLIS * Terms.NANOS_PER_MILLI;
        if (!ample && hasHadBidders) {
            steadySinceNanos = nowNanos + STEADY_NANOS;
        }
    }

    boolean isAmple() {
        return ample;
    }

    boolean isSteady(long nowNanos) {
        return ample && nowNanos - steadySinceNanos >= 0;
    }
}
