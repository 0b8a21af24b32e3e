package org.tamberlane.escrow.spool;

import java.util.concurrent.TimeUnit;

/**
 * Offers one queue's kept records in rounds, each a few times as large as what the last one settled. So records that the ledger
 * can't take cost it one offer a second, however many they are, and a backlog is soon at full speed when it can.
 */
final class KeptPace {
    /** Half the places that a bidder has for one kind of event, so new ones find room beside them. */
    private static final int LARGEST_ROUND = 1_000;

    private static final int GROWTH = 8;
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private int underWay;
    private int settled = 1;
    private long beganNanos;

    /** How many may be offered now. */
    synchronized int allowed(long nowNanos) {
        boolean waits = underWay > 0 || (settled == 0 && nowNanos - beganNanos < REST_NANOS);
        return waits ? 0 : Math.clamp((long) GROWTH * settled, 1, LARGEST_ROUND);
    }

    synchronized void begin(int offers, long nowNanos) {
        underWay = offers;
        settled = 0;
        beganNanos = nowNanos;
    }

    synchronized void end(boolean isSettled) {
        underWay--;
        settled += isSettled ? 1 : 0;
    }
}
