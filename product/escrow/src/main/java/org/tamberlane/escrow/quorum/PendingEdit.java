package org.tamberlane.escrow.quorum;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;

/**
 * An admin's edit at the replica that took it, from its arrival to its answer. The replica gets a majority to note its embargo,
 * sends each of its commands to the leader until one copy is confirmed, and acknowledges it once a majority will keep the
 * embargo for as long as a broker could be without the edit. It runs on the endpoint's thread, and its caller does the sending.
 */
public final class PendingEdit {
    public static final long COMMIT_NANOS = 10_000 * Terms.NANOS_PER_MILLI;

    /** How often the caller must ask for the {@link #next} step while it waits. */
    public static final long CHECK_NANOS = 25 * Terms.NANOS_PER_MILLI;

    private static final long SETTLE_NANOS = 5_000 * Terms.NANOS_PER_MILLI;
    private static final long RETRY_NANOS = 50 * Terms.NANOS_PER_MILLI;

    /** The books apply a command only once, so a small one is soon sent again, and later ever less soon. */
    private static final long RESEND_NANOS = 600 * Terms.NANOS_PER_MILLI;

    private static final int SMALL_BYTES = 32 << 10;

    static {
        long refusalNanos = Terms.REFUSAL_MILLIS * Terms.NANOS_PER_MILLI;
        long embargoNanos = Terms.EMBARGO_MILLIS * Terms.NANOS_PER_MILLI;
        long tripNanos = Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI;
        Terms.requireWithin("an embargo's second copy", embargoNanos, ReplicaEndpoint.TICK_NANOS, tripNanos);
        Terms.requireWithin("a refusal on arrival", refusalNanos, embargoNanos, CHECK_NANOS);
        // A lost replica's last note is still on its way.
        Terms.requireWithin(
                "a refusal after a loss", refusalNanos, tripNanos / 2, Attendance.SILENCE_NANOS, CHECK_NANOS);
    }

    /** What the caller must do. */
    public enum Step {
        WAIT,
        /** Send the proposed command to the leader, or to a replica that may reach it, and report what came of that. */
        SEND,
        /** All that was asked for is done: the embargo is noted, the command committed, or the edit safe to acknowledge. */
        PROCEED,
        /** Refuse the edit, and {@link #close} it. */
        NO_MAJORITY,
        /** The same. */
        NO_COMMIT
    }

    private enum Phase {
        PLANNING,
        COMMITTING,
        SETTLING
    }

    private final ReplicaEndpoint endpoint;
    private final EditScope scope;
    private final Runnable onProgress;
    private @Nullable PendingEmbargo embargo;

    /** For an edit that has no embargo to judge its majority by. It forbids no bid. */
    private @Nullable PendingEmbargo rollCall;

    private Phase phase = Phase.PLANNING;
    private long phaseNanos;
    private @Nullable FeedPosition committedAt;
    private boolean small;
    private long sendNanos;
    private @Nullable String sentTo;

    /**
     * Sends the embargo at once, so that no queue or lock that the edit then waits for can delay it.
     *
     * @param onProgress is called when a replica's answer has changed the next step
     */
    public PendingEdit(ReplicaEndpoint endpoint, EditScope scope, Runnable onProgress, long nowNanos) {
        this.endpoint = endpoint;
        this.scope = scope;
        this.onProgress = onProgress;
        embargo = scope.isEmbargoedOnArrival() ? newEmbargo(nowNanos) : null;
    }

    /**
     * Starts on a command, once any earlier one has committed.
     *
     * @param recalls it seems to recall the campaign's money
     */
    public void propose(int bytes, boolean recalls, long nowNanos) {
        phase = Phase.COMMITTING;
        phaseNanos = nowNanos;
        sendNanos = nowNanos;
        small = bytes <= SMALL_BYTES;
        if (embargo == null && rollCall == null) {
            rollCall = endpoint.embargo(EditScope.NOTHING, true, nowNanos);
        }
        if (recalls && embargo != null) {
            endpoint.makeUrgent(embargo, nowNanos);
        }
    }

    /**
     * A cut must take hold within 2 s or be refused, so its embargo must be noted promptly. A command that is no cut may
     * instead wait for as long as a majority keeps answering.
     */
    public void allowLateEmbargo(boolean allowed) {
        if (embargo != null) {
            embargo.allowLate(allowed);
        }
    }

    /** Whether a cut that was sent now could take hold too late. */
    public boolean isTooLateToCut(long nowNanos) {
        return embargo != null && !embargo.isPrompt(nowNanos);
    }

    /** The latest copy of the command met an error. It may still commit. */
    public void failed(long nowNanos) {
        sendNanos = nowNanos + RETRY_NANOS;
    }

    /** Some copy of the proposed command was applied, and left the books at this position. */
    public void committed(FeedPosition position) {
        if (phase == Phase.COMMITTING) {
            phase = Phase.PLANNING;
            committedAt = position;
        }
    }

    /** No more commands follow. An embargo is left to run out if a command may yet commit, and otherwise settled. */
    public void close(long nowNanos) {
        if (rollCall != null) {
            endpoint.settle(rollCall, FeedPosition.START, nowNanos);
            rollCall = null;
        }
        if (phase == Phase.COMMITTING && embargo != null) {
            endpoint.abandon(embargo, nowNanos);
        } else if (phase == Phase.PLANNING) {
            if (scope.equals(EditScope.BULK) && committedAt != null) {
                // It must go out settled, or it would stop every campaign for 6 s if this node died in between.
                embargo = endpoint.prepare(scope, false, nowNanos);
                embargo.onProgress(onProgress);
            }
            if (embargo != null) {
                endpoint.settle(
                        embargo, committedAt == null ? FeedPosition.START : scope.settledAt(committedAt), nowNanos);
            }
        }
        phase = Phase.SETTLING;
        phaseNanos = nowNanos;
    }

    public Step next(long nowNanos) {
        if (endpoint.isFormerSoleMember()) {
            return Step.NO_MAJORITY;
        }
        return switch (phase) {
            case PLANNING -> committedAt != null ? Step.PROCEED : whenEmbargoed(nowNanos);
            case COMMITTING -> {
                Step embargoed = failsRollCall(nowNanos) ? Step.NO_MAJORITY : whenEmbargoed(nowNanos);
                if (embargoed != Step.NO_MAJORITY && nowNanos - phaseNanos >= COMMIT_NANOS) {
                    yield Step.NO_COMMIT;
                }
                yield embargoed == Step.PROCEED ? commit(nowNanos) : embargoed;
            }
            case SETTLING -> {
                if (embargo == null || embargo.isAcknowledgeable()) {
                    yield Step.PROCEED;
                }
                boolean givesUp = nowNanos - phaseNanos >= SETTLE_NANOS || embargo.isUnanswered(nowNanos);
                yield givesUp ? Step.NO_MAJORITY : Step.WAIT;
            }
        };
    }

    private PendingEmbargo newEmbargo(long nowNanos) {
        // An embargo that is not urgent keeps all permits from growing, which one that forbids nothing has no need to.
        PendingEmbargo made = endpoint.embargo(scope, scope.equals(EditScope.NOTHING), nowNanos);
        made.onProgress(onProgress);
        return made;
    }

    /** New campaigns stop no bid and are in no hurry, so they go on for as long as a leader is in reach. */
    private boolean failsRollCall(long nowNanos) {
        return rollCall != null
                && endpoint.lacksMajority(rollCall, nowNanos)
                && (!scope.equals(EditScope.BULK_CREATION) || endpoint.view().leader() == null);
    }

    private Step whenEmbargoed(long nowNanos) {
        if (embargo != null && endpoint.mustRefuse(embargo, nowNanos)) {
            return Step.NO_MAJORITY;
        }
        return embargo == null || embargo.isNoted() ? Step.PROCEED : Step.WAIT;
    }

    private Step commit(long nowNanos) {
        long waitedNanos = nowNanos - phaseNanos;
        String leader = endpoint.view().leader();
        if (nowNanos - sendNanos < 0 && (leader == null || leader.equals(sentTo))) {
            return Step.WAIT;
        }
        sentTo = leader;
        boolean mayBeLost = !endpoint.isSelf(leader);
        sendNanos = nowNanos + (small && mayBeLost ? RESEND_NANOS + waitedNanos / 2 : COMMIT_NANOS * 4 / 5);
        return Step.SEND;
    }
}
