package org.tamberlane.http.load;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a thread naps between turns, where no bid request can wake it. Waking and warming the caches cost as much as ten
 * requests, so the lighter the load, the longer a turn.
 *
 * <p>A thread that is behind never naps. Nor does one whose naps gather too few requests to save anything, or whose
 * clients seem to be waiting for answers before they can send more. Nor does one that gets notices on connections of bid requests,
 * since a kill would lose the wins that had gathered: see journal/first-write.md.
 */
public final class Gathering {
    static final long SHORTEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** No deadline makes a turn shorter than this, which is how long an idle thread sleeps. */
    public static final int TICK_MILLIS = 4;

    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long WAKEFUL_NANOS = TimeUnit.MINUTES.toNanos(10);
    /** The turn of a thread that is half busy. Others are in proportion to their idle time over their busy time. */
    private static final long HALF_BUSY_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(2_700);

    private static final int TURNS_PER_DEADLINE = 4;
    /** How fast a short deadline is forgotten: by this share of the time since. */
    private static final int FORGETTING = 1_000;

    private static final int REQUESTS_WORTH_A_NAP = 2;
    private static final int LEAST_PIPELINED = 6;
    /** Carries the naps through the lulls of random arrivals. */
    private static final int MAX_CREDIT = 16;
    /** Random arrivals seldom bring the same number so often, and a client with a fixed number in flight always does. */
    private static final int TELLING_REPEATS = 3;

    private static final double LATEST_TURN_WEIGHT = 0.125;

    private long turnNanos = SHORTEST_TURN_NANOS;
    private long lastStartNanos;
    private long retryNanos;
    private long shortestAllowedNanos = TURNS_PER_DEADLINE * LONGEST_TURN_NANOS;
    private boolean napped;
    private double busyShare = 1;
    private double socketsPerNano;
    private int lastRequests;
    private int repeats;
    private int credit;
    private long napWorkNanos;

    public Gathering(long nowNanos) {
        lastStartNanos = retryNanos = nowNanos;
    }

    /** Hears how long after its arrival a request had to be answered. */
    public void allow(long allowedNanos) {
        shortestAllowedNanos = Math.clamp(allowedNanos, 0, shortestAllowedNanos);
    }

    /** Hears that a win may come on a connection that no nap watches. */
    public void sawNoticesAmongBids() {
        retryNanos = lastStartNanos + WAKEFUL_NANOS;
        napped = false;
    }

    /**
     * Ends a turn that began at {@code startNanos}, and returns how long to nap, which may be negative.
     *
     * @param ready of the {@code open} sockets
     */
    public long endTurn(long startNanos, long nowNanos, int ready, int requests, int open) {
        long gatheredNanos = startNanos - lastStartNanos;
        lastStartNanos = startNanos;
        shortestAllowedNanos =
                Math.min(shortestAllowedNanos + gatheredNanos / FORGETTING, TURNS_PER_DEADLINE * LONGEST_TURN_NANOS);
        if (napped) {
            judgeNap(ready, Math.max(ready, requests), open, nowNanos);
            resize(ready, open, nowNanos - startNanos + napWorkNanos, Math.max(1, gatheredNanos));
        }
        napWorkNanos = 0;
        long napNanos = nowNanos - retryNanos < 0 ? 0 : startNanos + turnNanos - nowNanos;
        napped = napNanos > 0;
        return napNanos;
    }

    /** Counts towards the next turn. */
    public void workedInNap(long nanos) {
        napWorkNanos += nanos;
    }

    /** Ends a turn that has left work for the next. */
    public void skipNap(long startNanos) {
        lastStartNanos = startNanos;
        napped = false;
    }

    private void judgeNap(int ready, int requests, int open, long nowNanos) {
        boolean pipelined = requests >= 2 * ready && requests >= LEAST_PIPELINED;
        repeats = requests == lastRequests ? repeats + 1 : 0;
        lastRequests = requests;
        credit = Math.min(credit + requests - REQUESTS_WORTH_A_NAP, MAX_CREDIT);
        boolean clientsWait = pipelined ? repeats >= TELLING_REPEATS : 2 * ready > open;
        if (clientsWait) {
            busyShare = 1; // So the next try is a short one.
        }
        if (credit < 0 || clientsWait) {
            credit = 0;
            retryNanos = nowNanos + RETRY_NANOS;
        }
    }

    private void resize(int ready, int open, long workNanos, long gatheredNanos) {
        busyShare += LATEST_TURN_WEIGHT * (Math.min(1, (double) workNanos / gatheredNanos) - busyShare);
        socketsPerNano += LATEST_TURN_WEIGHT * ((double) ready / gatheredNanos - socketsPerNano);
        // Clients must not run short of connections.
        double wantedNanos = Math.min(HALF_BUSY_TURN_NANOS * (1 - busyShare) / busyShare, open / 3.0 / socketsPerNano);
        long longestNanos =
                Math.max(shortestAllowedNanos / TURNS_PER_DEADLINE, TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
        turnNanos = Math.clamp((long) wantedNanos, SHORTEST_TURN_NANOS, longestNanos);
    }
}
