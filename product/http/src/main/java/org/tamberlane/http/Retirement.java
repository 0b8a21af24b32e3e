package org.tamberlane.http;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Says when a client is to be sent back to the load balancer, which chooses a server only for a new connection. Any thread may
 * use it. See journal/weights.md.
 */
final class Retirement {
    /**
     * A connection that comes to an unready server lasts this many times less. It had no better place, and one for each request
     * would swamp a fleet that is unready as a whole.
     */
    private static final int UNREADY_SPEED_UP = 10;

    /** Connections still age while the load is even, since a client looks up our address only when it dials. */
    private static final int EVEN_SLOW_DOWN = 10;

    /** Each brings another server a handshake. */
    private static final double MOST_GIVEN_UP_A_SECOND = 0.15;

    /** Advice counts for the time since the last, up to this. So it ends when its balancer does. */
    private static final long ADVICE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A client with a longer round trip may have come from a region that had no server, and has one again. */
    static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final long maxAgeNanos;
    private long advisedNanos;
    private volatile long unreadySinceNanos;
    private volatile boolean ready = true;

    // Running totals: the time that has not counted as age, and the shares of connections that were to go.
    private volatile long sparedNanos;
    private volatile double givenUp;

    Retirement(Duration maxAge, long nowNanos) {
        maxAgeNanos = maxAge.toNanos();
        advisedNanos = nowNanos;
    }

    /** One connection's stay. It is drawn at random, so that connections that came together do not leave together. */
    final class Stay {
        private final long openedNanos;
        private final long lifeNanos;
        private final long sparedBeforeNanos = sparedNanos;
        private final double goesAtGivenUp;

        Stay(long nowNanos, RandomGenerator random) {
            openedNanos = nowNanos;
            lifeNanos = maxAgeNanos - random.nextLong(maxAgeNanos / 3);
            goesAtGivenUp = givenUp + random.nextExponential();
        }

        boolean isOver(long nowNanos) {
            long ageNanos = nowNanos - openedNanos;
            if (!ready) {
                return openedNanos - unreadySinceNanos < 0 || ageNanos > lifeNanos / UNREADY_SPEED_UP;
            }
            return ageNanos - (sparedNanos - sparedBeforeNanos) > lifeNanos || givenUp > goesAtGivenUp;
        }

        /** A far client's connection ages as usual, however even the load is here. */
        boolean isOverIfFar(long nowNanos) {
            return nowNanos - openedNanos > lifeNanos;
        }
    }

    synchronized void setReady(boolean isReady, long nowNanos) {
        if (ready && !isReady) {
            unreadySinceNanos = nowNanos;
        }
        ready = isReady;
    }

    /** Hears that other servers have room for this share of the connections each second. */
    synchronized void giveUp(double share, long nowNanos) {
        givenUp += Math.min(share, MOST_GIVEN_UP_A_SECOND) * takeAdvisedNanos(nowNanos) / 1e9;
    }

    /** Hears that no other server has much more room. */
    synchronized void keep(long nowNanos) {
        sparedNanos += takeAdvisedNanos(nowNanos) / EVEN_SLOW_DOWN * (EVEN_SLOW_DOWN - 1);
    }

    private long takeAdvisedNanos(long nowNanos) {
        long sinceNanos = Math.clamp(nowNanos - advisedNanos, 0, ADVICE_NANOS);
        advisedNanos = nowNanos;
        return sinceNanos;
    }
}
