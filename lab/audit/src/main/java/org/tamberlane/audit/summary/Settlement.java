package org.tamberlane.audit.summary;

import static org.tamberlane.audit.witness.Event.NEVER;

import java.util.Objects;
import org.tamberlane.audit.admin.FeeTerms;

/**
 * What became of one bid, as the exchange saw it. Money is in nano-dollars.
 *
 * @param asked when the request was sent, so no later than the bid
 * @param received no earlier than the bid
 * @param cost what the win notice asks for, which may exceed {@code reserved}
 * @param lossSent when a final loss was first sent
 * @param winSent when a billable win was first sent
 * @param deferred when the win first got 503
 * @param acknowledged when the win first got 204
 * @param refusal the status of an answer to the win that was neither, or zero
 * @param statedWindowNanos its imp's {@code exp}, or zero
 */
public record Settlement(
        String bidId,
        String campaign,
        long reserved,
        long asked,
        long received,
        long cost,
        long lossSent,
        long winSent,
        long deferred,
        long acknowledged,
        int refusal,
        long statedWindowNanos,
        FeeTerms fees) {
    /** An older summary has no fees. */
    public Settlement {
        fees = Objects.requireNonNullElse(fees, FeeTerms.NONE);
    }

    /** Its billing window, under this win window. */
    public long windowNanos(long winWindowNanos) {
        return Math.max(winWindowNanos, statedWindowNanos);
    }

    public boolean won() {
        return winSent != NEVER;
    }

    /** The media that its campaign pays for. */
    public long chargeable() {
        return Math.min(cost, reserved);
    }

    public long chargeableWithFees() {
        return fees.gross(chargeable());
    }

    public long reservedWithFees() {
        return fees.gross(reserved);
    }

    /** Whether the ledger may have heard of the loss before the win. */
    public boolean wonAfterLoss() {
        return lossSent < acknowledged;
    }

    /** Whether nothing could excuse the ledger from charging it. */
    public boolean mustBeCharged(long winWindowNanos) {
        return acknowledged <= asked + windowNanos(winWindowNanos) && !wonAfterLoss();
    }
}
