package org.tamberlane.http.arrival;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Knows the last moment at which one event loop's sockets were empty: whatever it reads now arrived later.
 *
 * <p>Each turn of the loop starts with a poll that does not block. The clock is read before the poll, so a freeze at any
 * point makes the answer older, never newer. The loop must be woken regularly, or the answer ages while it sleeps.
 */
public final class PollClock implements SelectStrategy {
    private static final int QUEUE_REQUESTS = 64;
    private static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private final LongSupplier nanoClock;
    private long lastPollNanos;
    private long emptyAtNanos;
    private int requestsThisTurn;
    private int requestsLastTurn;

    public PollClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        emptyAtNanos = lastPollNanos = nanoClock.getAsLong();
    }

    @Override
    public int calculateStrategy(IntSupplier pollNow, boolean hasTasks) throws Exception {
        long nowNanos = nanoClock.getAsLong();
        int ready = pollNow.get();
        // What the previous poll found has been read by now.
        emptyAtNanos = ready == 0 ? nowNanos : lastPollNanos;
        lastPollNanos = nowNanos;
        requestsLastTurn = requestsThisTurn;
        requestsThisTurn = 0;
        return ready > 0 || hasTasks ? ready : SELECT;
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

    /** Whether this turn has run long, and so did the one before. One long turn is only a burst. */
    public boolean isOverloaded(long nowNanos) {
        return nowNanos - lastPollNanos > LONG_TURN_NANOS
                && lastPollNanos - emptyAtNanos > LONG_TURN_NANOS
                && hasQueue();
    }
}
