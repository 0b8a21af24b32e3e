package org.tamberlane.http.arrival;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Lets an event loop take its requests a few dozen at a time. Waking a thread and warming its caches costs as much as
 * several requests, so between turns the loop naps where no arrival can wake it. The lighter the load, the longer a turn.
 *
 * <p>A loop that is behind never naps. Nor does one whose naps gather too few requests to save anything, or whose
 * clients seem to be waiting for answers before they can send more.
 */
public final class Gathering {
    static final long SHORTEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int WANTED_REQUESTS = 24;
    private static final int REQUESTS_WORTH_A_NAP = 2;
    /** Carries the naps through the lulls of random arrivals. */
    private static final int MAX_CREDIT = 16;
    /** Random arrivals seldom bring the same number so often, and a client with a fixed number in flight always does. */
    private static final int TELLING_REPEATS = 3;

    private static final double LATEST_TURN_WEIGHT = 0.125;

    private final PollClock polls;
    private final IntSupplier connections;
    private final LongSupplier nanoClock;
    private final LongConsumer nap;

    private long turnStartNanos;
    private long turnNanos = SHORTEST_TURN_NANOS;
    private long retryNanos;
    private double requestsPerNano;
    /** How long the requests of this turn took to gather, or zero if there was no nap. */
    private long gatheredNanos;

    private int readySockets;
    private int lastRequests;
    private int repeats;
    private int credit;

    public Gathering(PollClock polls, IntSupplier connections, LongSupplier nanoClock, LongConsumer nap) {
        this.polls = polls;
        this.connections = connections;
        this.nanoClock = nanoClock;
        this.nap = nap;
        turnStartNanos = retryNanos = nanoClock.getAsLong();
    }

    /** Ends a turn that found this many sockets ready. */
    public void rest(int ready) {
        readySockets = Math.max(0, ready);
        long nowNanos = nanoClock.getAsLong();
        if (gatheredNanos > 0) {
            judgeNap(Math.max(readySockets, polls.requestsThisTurn()), nowNanos);
        }
        long restNanos = turnStartNanos + turnNanos - nowNanos;
        boolean naps = restNanos > 0 && nowNanos - retryNanos >= 0;
        if (naps) {
            nap.accept(restNanos);
            nowNanos = nanoClock.getAsLong();
        }
        gatheredNanos = naps ? nowNanos - turnStartNanos : 0;
        turnStartNanos = nowNanos;
    }

    private void judgeNap(int requests, long nowNanos) {
        int open = connections.getAsInt();
        boolean pipelined = requests >= 2 * readySockets && requests >= WANTED_REQUESTS / 4;
        repeats = requests == lastRequests ? repeats + 1 : 0;
        lastRequests = requests;
        credit = Math.min(credit + requests - REQUESTS_WORTH_A_NAP, MAX_CREDIT);
        if (credit < 0 || (pipelined ? repeats >= TELLING_REPEATS : 2 * readySockets > open)) {
            credit = 0;
            retryNanos = nowNanos + RETRY_NANOS;
        }
        requestsPerNano += LATEST_TURN_WEIGHT * ((double) requests / gatheredNanos - requestsPerNano);
        double wantedNanos = Math.min(WANTED_REQUESTS, open / 4) / requestsPerNano;
        turnNanos = Math.clamp((long) wantedNanos, SHORTEST_TURN_NANOS, LONGEST_TURN_NANOS);
    }
}
