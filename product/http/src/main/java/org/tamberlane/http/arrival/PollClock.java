package org.tamberlane.http.arrival;

import java.util.concurrent.TimeUnit;

/**
 * Knows the last moment at which one event loop's sockets were empty: whatever it reads now arrived later.
 *
 * <p>Each turn of the loop starts with a poll that does not block. The clock is read before the poll, so a freeze at any
 * point makes the answer older, never newer. The loop must be woken regularly, or the answer ages while it sleeps.
 */
public final class PollClock {
    private static final int QUEUE_REQUESTS = 64;
    private static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long lastPollNanos;
    private long emptyAtNanos;
    private long behindNanos;
    private int requestsThisTurn;
    private int requestsLastTurn;

    public PollClock(long nowNanos) {
        emptyAtNanos = lastPollNanos = nowNanos;
    }

    /** Starts a turn, whose poll began after {@code nowNanos} and found this many files ready. */
    public void polled(long nowNanos, int ready) {
        judgeTurn(nowNanos - lastPollNanos);
        // What the previous poll found has been read by now.
        emptyAtNanos = ready == 0 ? nowNanos : lastPollNanos;
        lastPollNanos = nowNanos;
        requestsLastTurn = requestsThisTurn;
        requestsThisTurn = 0;
    }

    public long emptyAtNanos() {
        return emptyAtNanos;
    }

    public void countRequest() {
        requestsThisTurn++;
    }

    int requestsThisTurn() {
        return requestsThisTurn;
    }

    /** How long the requests of this turn took to arrive. */
    public long lastTurnNanos() {
        return lastPollNanos - emptyAtNanos;
    }

    /** Whether this turn and the one before had so many requests that a wait was a queue, and not only a pause. */
    public boolean hasQueue() {
        return requestsThisTurn + requestsLastTurn >= QUEUE_REQUESTS;
    }

    /** Whether turns have run long for half a second. A queue left by a pause or a burst is gone sooner. */
    public boolean isOverloaded() {
        return behindNanos >= OVERLOAD_NANOS;
    }

    private void judgeTurn(long turnNanos) {
        boolean behind = turnNanos > LONG_TURN_NANOS && requestsThisTurn >= QUEUE_REQUESTS;
        // A pause is one long turn, however long.
        long change = behind ? Math.min(turnNanos, 4 * LONG_TURN_NANOS) : -2 * turnNanos;
        behindNanos = Math.clamp(behindNanos + change, 0, OVERLOAD_NANOS * 5 / 4);
    }
}
