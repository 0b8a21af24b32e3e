package org.tamberlane.books.leader;

import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.flow.SendWindow;

/**
 * How many notices may be in the log and not committed. More would only queue there, where renewals and edits could not
 * get past them. The leader is alone on its log, so it can find the usual time of a commit by sending less.
 */
final class LogWindow {
    private static final long WAIT_NANOS = 250 * Terms.NANOS_PER_MILLI;

    /** With a longer usual time, a broker's permit would hardly outlast its renewal. */
    private static final long LONGEST_USUAL_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    private final SendWindow window = new SendWindow();

    /** How long a commit takes with no queue, or -1 before the first. */
    private long shortestNanos = -1;

    private long latestNanos;

    /** The most that was in flight, and the longest that a commit took, since one was last in time. */
    private int mostWhileSlow;

    private long longestWhileSlowNanos;

    int size() {
        return window.size();
    }

    /** How long a commit takes with no queue, or 0 before the first. */
    int usualMillis() {
        return (int) (usualNanos() / Terms.NANOS_PER_MILLI);
    }

    /** Whether entries queue in the log. If not, a window that is too small is about to grow. */
    boolean isQueuing() {
        return latestNanos > shortestNanos + WAIT_NANOS / 2;
    }

    /** @param inFlight how many there were once these notices had been proposed */
    void committed(int notices, int inFlight, long tookNanos) {
        boolean unqueued = isSlowWithoutQueue(inFlight, tookNanos) || shortestNanos < 0 || size() < 2;
        shortestNanos = Math.min(tookNanos, unqueued ? LONGEST_USUAL_NANOS : shortestNanos);
        latestNanos = tookNanos;
        window.answered(notices, inFlight, tookNanos, usualNanos() + WAIT_NANOS);
    }

    private long usualNanos() {
        // An entry may wait for the sync that is under way before it has its own.
        return Math.clamp(shortestNanos + Math.max(0, shortestNanos - WAIT_NANOS), 0, LONGEST_USUAL_NANOS);
    }

    /** A delay that sending far less does not cure is no queue: a follower is further away, or a disk slower. */
    private boolean isSlowWithoutQueue(int inFlight, long tookNanos) {
        boolean slow = tookNanos > usualNanos() + WAIT_NANOS;
        boolean uncured = slow && 3 * inFlight <= mostWhileSlow && 3 * tookNanos > 2 * longestWhileSlowNanos;
        boolean goesOn = slow && !uncured;
        mostWhileSlow = goesOn ? Math.max(mostWhileSlow, inFlight) : 0;
        longestWhileSlowNanos = goesOn ? Math.max(longestWhileSlowNanos, tookNanos) : 0;
        return uncured;
    }
}
