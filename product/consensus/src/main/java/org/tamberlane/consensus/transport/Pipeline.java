package org.tamberlane.consensus.transport;

import java.time.Duration;

/**
 * The appends on their way to one follower. When it refuses one, Ratis goes back at once and so repeats the others. A
 * follower refuses a repeat of committed entries too, so one that is behind would get little but repeats from then on.
 */
final class Pipeline {
    /** Appends that bring no answer for this long went down with their connection. */
    private static final long LOST_NANOS = Duration.ofSeconds(1).toNanos();

    private long lastSent = -1;
    private long lastAnswered = -1;
    private long movedNanos;
    private boolean refused;

    synchronized void onSent(long callId, long nowNanos) {
        lastSent = callId;
        movedNanos = nowNanos;
        refused = false;
    }

    synchronized void onAnswered(long callId, long nowNanos) {
        lastAnswered = Math.max(lastAnswered, callId);
        movedNanos = nowNanos;
    }

    synchronized void onRefused() {
        refused = true;
    }

    /** Whether further entries must wait. */
    synchronized boolean isEmptying(long nowNanos) {
        return refused && lastAnswered < lastSent && nowNanos - movedNanos < LOST_NANOS;
    }
}
