package org.tamberlane.http;

import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one adviser has said of how long connections should stay, as running totals. Any thread may use it. */
final class Advice {
    /** Connections still age while the load is even, since a client looks up our address only when it dials. */
    private static final int EVEN_SLOW_DOWN = 10;

    /** Each brings another server a handshake. */
    private static final double MOST_GIVEN_UP_A_SECOND = 0.15;

    /** Advice counts for the time since the last, up to this. So it ends when its balancer does. */
    private static final long COUNTS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Null if that is the server itself, or is not known. */
    final @Nullable InetAddress adviser;

    private long advisedNanos;
    private volatile long sparedNanos;
    private volatile double givenUp;

    Advice(@Nullable InetAddress adviser, long nowNanos) {
        this.adviser = adviser;
        advisedNanos = nowNanos;
    }

    /** Hears that other servers have room for this share of the connections each second. */
    synchronized void giveUp(double share, long nowNanos) {
        givenUp += Math.min(share, MOST_GIVEN_UP_A_SECOND) * takeAdvisedNanos(nowNanos) / 1e9;
    }

    /** Hears that no other server has much more room. */
    synchronized void keep(long nowNanos) {
        sparedNanos += takeAdvisedNanos(nowNanos) / EVEN_SLOW_DOWN * (EVEN_SLOW_DOWN - 1);
    }

    /** The time that has not counted as age. */
    long sparedNanos() {
        return sparedNanos;
    }

    /** The sum of the shares of connections that were to go. */
    double givenUp() {
        return givenUp;
    }

    private long takeAdvisedNanos(long nowNanos) {
        long sinceNanos = Math.clamp(nowNanos - advisedNanos, 0, COUNTS_NANOS);
        advisedNanos = nowNanos;
        return sinceNanos;
    }
}
