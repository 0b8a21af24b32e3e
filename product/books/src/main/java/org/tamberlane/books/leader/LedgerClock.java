package org.tamberlane.books.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.tamberlane.books.command.TimeCommand.Step;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.wire.Format;

/**
 * Proposes the steps of ledger time from the leader's monotonic clock. A step is capped, and names the time that it
 * starts from, so of all the steps proposed during an outage only one takes effect. Time that no step covers is
 * dropped: ledger time may run slow, and never runs fast.
 *
 * <p>Slow commits are no outage. While commits keep being slow, steps don't wait for each other, and an entry has as
 * many as the time needs. None covers more than one step's time from before the entry ahead of it, since that entry's
 * permits would then run past their stamps.
 */
final class LedgerClock {
    /** A step that has not been applied by then may have been lost. */
    private static final long RETRY_MILLIS = 2_000;

    /** A quicker commit leaves one step at a time enough to spare. */
    private static final long SLOW_MILLIS = Step.LONGEST_MILLIS / 2;

    /** No permit outlasts a slower commit, so that is an outage. */
    static final long SLOWEST_MILLIS = Terms.BROKER_PERMIT_MILLIS;

    private static final long SILENCE_MILLIS = 2 * Step.LONGEST_MILLIS;
    private static final long SLOW_SPELL_MILLIS = 60_000;

    private record Proposal(long fromMillis, long nanos) {}

    private final Deque<Proposal> uncommitted = new ArrayDeque<>();

    /** When a step last proved slow to commit. */
    private long slowNanos;

    /** When the one before it did. One slow commit may have been an outage, so it takes two. */
    private long slowBeforeNanos;

    /** The ledger time once all the uncommitted steps are applied. */
    private long proposedMillis;

    private long countedNanos;
    private long proposedNanos;

    /** Time up to here may count, as a commit came shortly before. */
    private long aliveUntilNanos;

    private boolean hasDropped = true;

    /** Whether an entry may have gone out with over a step's time uncovered. */
    private boolean hasFallenBehind;

    LedgerClock(long nowNanos) {
        countedNanos = nowNanos;
        slowNanos = nowNanos - SLOW_SPELL_MILLIS * Terms.NANOS_PER_MILLI;
        slowBeforeNanos = slowNanos;
    }

    /** The next entry's steps. It has none if less than {@code leastMillis} has passed, or they must wait for earlier ones. */
    List<Step> steps(long ledgerMillis, long leastMillis, long nowNanos) {
        long patienceMillis = millisBetween(slowBeforeNanos, nowNanos) < SLOW_SPELL_MILLIS ? SLOWEST_MILLIS : 0;
        if (patienceMillis > 0) {
            dropSilence(nowNanos);
        }
        noteCommits(ledgerMillis, nowNanos);
        Proposal oldest = uncommitted.peek();
        boolean isOverdue = oldest != null && millisBetween(oldest.nanos, nowNanos) >= patienceMillis;
        long elapsedMillis = millisBetween(isOverdue ? proposedNanos : countedNanos, nowNanos);
        long dueMillis = oldest == null ? leastMillis : isOverdue ? RETRY_MILLIS : SLOW_MILLIS;
        if (elapsedMillis < dueMillis) {
            hasFallenBehind |= millisBetween(countedNanos, nowNanos) > Step.LONGEST_MILLIS;
            return List.of();
        }
        if (isOverdue) {
            uncommitted.removeIf(each -> !each.equals(oldest));
            proposedMillis = ledgerMillis;
        } else {
            uncommitted.add(new Proposal(proposedMillis, nowNanos));
        }
        boolean isCovered = !isOverdue && !hasFallenBehind && elapsedMillis <= patienceMillis;
        long coveredMillis = isCovered ? elapsedMillis : Math.min(elapsedMillis, Step.LONGEST_MILLIS);
        boolean afterGap = hasDropped || coveredMillis < elapsedMillis;
        List<Step> steps = new ArrayList<>(1);
        for (long left = coveredMillis; left > 0; left -= Step.LONGEST_MILLIS) {
            steps.add(new Step(proposedMillis, Math.min(left, Step.LONGEST_MILLIS), afterGap, true, Format.REVISION));
            proposedMillis += steps.getLast().byMillis();
        }
        countedNanos = (isOverdue ? proposedNanos : countedNanos) + elapsedMillis * Terms.NANOS_PER_MILLI;
        proposedNanos = countedNanos;
        hasDropped = false;
        hasFallenBehind = false;
        return steps;
    }

    /** Slow commits still follow each other closely. A longer silence is an outage. */
    private void dropSilence(long nowNanos) {
        long silentNanos = Math.min(nowNanos - aliveUntilNanos, nowNanos - countedNanos);
        if (silentNanos > 0) {
            countedNanos += silentNanos;
            aliveUntilNanos = nowNanos;
            hasDropped = true;
        }
    }

    private void noteCommits(long ledgerMillis, long nowNanos) {
        while (!uncommitted.isEmpty() && uncommitted.element().fromMillis < ledgerMillis) {
            aliveUntilNanos = nowNanos + SILENCE_MILLIS * Terms.NANOS_PER_MILLI;
            long millis = millisBetween(uncommitted.remove().nanos, nowNanos);
            if (millis > SLOW_MILLIS && millis <= SLOWEST_MILLIS) {
                slowBeforeNanos = slowNanos;
                slowNanos = nowNanos;
            }
        }
        // Those that follow a step which was lost will take no effect.
        if (uncommitted.isEmpty() || uncommitted.element().fromMillis != ledgerMillis) {
            uncommitted.clear();
            proposedMillis = ledgerMillis;
        }
    }

    private static long millisBetween(long fromNanos, long toNanos) {
        return (toNanos - fromNanos) / Terms.NANOS_PER_MILLI;
    }
}
