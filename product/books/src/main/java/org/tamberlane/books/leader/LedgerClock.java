package org.tamberlane.books.leader;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.Terms;

/**
 * Proposes the steps of ledger time from the leader's monotonic clock. A step is capped, and names the time that it
 * starts from, so of all the steps proposed during an outage only one takes effect. Time that no step covers is
 * dropped: ledger time may run slow, and never runs fast.
 */
final class LedgerClock {
    /** A step that has not been applied by then may have been lost. */
    private static final long RETRY_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private static final long NONE = -1;

    private long countedNanos;
    private long proposedFromMillis = NONE;

    LedgerClock(long nowNanos) {
        countedNanos = nowNanos;
    }

    /** The next step, unless the last is still uncommitted or less than {@code leastMillis} has passed. */
    TimeCommand.@Nullable Step step(long ledgerMillis, long leastMillis, long nowNanos) {
        long elapsedNanos = nowNanos - countedNanos;
        long elapsedMillis = elapsedNanos / Terms.NANOS_PER_MILLI;
        if (elapsedMillis < leastMillis || (ledgerMillis == proposedFromMillis && elapsedNanos < RETRY_NANOS)) {
            return null;
        }
        countedNanos += elapsedMillis * Terms.NANOS_PER_MILLI;
        boolean afterGap = proposedFromMillis == NONE || elapsedMillis > TimeCommand.Step.LONGEST_MILLIS;
        proposedFromMillis = ledgerMillis;
        return new TimeCommand.Step(ledgerMillis, Math.min(elapsedMillis, TimeCommand.Step.LONGEST_MILLIS), afterGap);
    }
}
