package org.tamberlane.http.arrival;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Lets a busy event loop take its requests a millisecond's worth at a time. Waking a thread can cost as much as
 * serving a request, so between turns the loop naps where no arrival can wake it.
 *
 * <p>A loop that is behind never naps. Nor does one whose naps gather too few requests to save anything, or so many
 * that its clients may be running out of connections.
 */
public final class Gathering implements SelectStrategy {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int SOCKETS_WORTH_A_NAP = 2;
    /** Carries the naps through the lulls of random arrivals. */
    private static final int MAX_CREDIT = 16;

    private final SelectStrategy poll;
    private final java.util.function.IntSupplier connections;
    private final LongSupplier nanoClock;
    private final LongConsumer nap;

    private long turnNanos;
    private long retryNanos;
    private int credit;

    public Gathering(
            SelectStrategy poll, java.util.function.IntSupplier connections, LongSupplier nanoClock, LongConsumer nap) {
        this.poll = poll;
        this.connections = connections;
        this.nanoClock = nanoClock;
        this.nap = nap;
        turnNanos = retryNanos = nanoClock.getAsLong();
    }

    @Override
    public int calculateStrategy(IntSupplier pollNow, boolean hasTasks) throws Exception {
        long nowNanos = nanoClock.getAsLong();
        long restNanos = turnNanos + TURN_NANOS - nowNanos;
        boolean naps = restNanos > 0 && nowNanos - retryNanos >= 0;
        if (naps) {
            nap.accept(restNanos);
            nowNanos = nanoClock.getAsLong();
        }
        turnNanos = nowNanos;
        int ready = poll.calculateStrategy(pollNow, hasTasks);
        if (naps) {
            judgeNap(Math.max(0, ready), nowNanos);
        }
        return ready;
    }

    private void judgeNap(int readySockets, long nowNanos) {
        credit = Math.min(credit + readySockets - SOCKETS_WORTH_A_NAP, MAX_CREDIT);
        if (credit < 0 || 2 * readySockets > connections.getAsInt()) {
            credit = 0;
            retryNanos = nowNanos + RETRY_NANOS;
        }
    }
}
