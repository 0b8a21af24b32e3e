package org.tamberlane.books.leader;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.escrow.Terms;

/**
 * Proposes the steps of ledger time from the leader's monotonic clock. A step is capped, and names the time that it
 * starts from, so of all the steps proposed during an outage only one takes effect. Time that no step covers is
 * dropped: ledger time may run slow, and never runs fast.
 */
final class LedgerClock {
    /** A step that has not been applied by then may have been lost. */
    private static final long RETRY_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private static final long SLOW_MILLIS = 5_000;

    /** Not a standstill, which bidders would take for a lost broker. */
    private static final long SLOW_FACTOR = 20;

    private long countedNanos;
    private long slowMillisLeft;
    private long proposedFromMillis = -1;

    LedgerClock(long nowNanos) {
        countedNanos = nowNanos;
    }

    /** Makes the next few seconds count for little, so that no period closes on wins that the ledger has turned away. */
    void slowDown() {
        slowMillisLeft = SLOW_MILLIS;
    }

    /** The next step, unless the last is still uncommitted or less than {@code leastMillis} has passed. */
    Command.@Nullable Step step(long ledgerMillis, long leastMillis, long nowNanos) {
        long elapsedNanos = nowNanos - countedNanos;
        long elapsedMillis = elapsedNanos / Terms.NANOS_PER_MILLI;
        if (elapsedMillis < leastMillis || (ledgerMillis == proposedFromMillis && elapsedNanos < RETRY_NANOS)) {
            return null;
        }
        countedNanos += elapsedMillis * Terms.NANOS_PER_MILLI;
        proposedFromMillis = ledgerMillis;
        long stepMillis = Math.min(elapsedMillis, Command.Step.LONGEST_MILLIS);
        if (slowMillisLeft > 0) {
            slowMillisLeft -= stepMillis;
            stepMillis = Math.ceilDiv(stepMillis, SLOW_FACTOR);
        }
        return new Command.Step(ledgerMillis, stepMillis);
    }
}
