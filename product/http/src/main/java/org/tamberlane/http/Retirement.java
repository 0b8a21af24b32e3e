package org.tamberlane.http;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Says when a client is to be sent back to the load balancer, which chooses a server only for a new connection. Any thread may
 * use it.
 */
final class Retirement {
    /**
     * A connection that comes to an unready server lasts this many times less. It had no better place, and one for each request
     * would swamp a fleet that is unready as a whole.
     */
    private static final int UNREADY_SPEED_UP = 10;

    private final long maxAgeNanos;
    private volatile long unreadySinceNanos;
    private volatile boolean ready = true;

    Retirement(Duration maxAge) {
        maxAgeNanos = maxAge.toNanos();
    }

    /** At random, so that connections that came together do not leave together. */
    long drawLifeNanos() {
        return maxAgeNanos - ThreadLocalRandom.current().nextLong(maxAgeNanos / 3);
    }

    synchronized void setReady(boolean isReady) {
        if (ready && !isReady) {
            unreadySinceNanos = System.nanoTime();
        }
        ready = isReady;
    }

    boolean isDue(long openedNanos, long lifeNanos, long nowNanos) {
        return ready
                ? nowNanos - openedNanos > lifeNanos
                : openedNanos - unreadySinceNanos < 0 || nowNanos - openedNanos > lifeNanos / UNREADY_SPEED_UP;
    }
}
