package org.tamberlane.http;

import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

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

    /** A client with a longer round trip may have come from a region that had no server, and has one again. */
    static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The server's own, which holds for every connection. */
    final Advice own;

    /** Each lasts as long as a connection from its address does. */
    private final Map<InetAddress, WeakReference<Advice>> byAdviser = new WeakHashMap<>();

    private final long maxAgeNanos;
    private volatile long unreadySinceNanos;
    private volatile boolean ready = true;

    Retirement(Duration maxAge, long nowNanos) {
        maxAgeNanos = maxAge.toNanos();
        own = new Advice(null, nowNanos);
    }

    /** One connection's stay. It is drawn at random, so that connections that came together do not leave together. */
    final class Stay {
        private final Advice advice;
        private final long openedNanos;
        private final long lifeNanos;
        private final long sparedBeforeNanos;
        private final double goesAtGivenUp;

        Stay(@Nullable InetAddress peer, long nowNanos, RandomGenerator random) {
            advice = peer == null ? new Advice(null, nowNanos) : adviceOf(peer, nowNanos);
            openedNanos = nowNanos;
            lifeNanos = maxAgeNanos - random.nextLong(maxAgeNanos / 3);
            sparedBeforeNanos = advice.sparedNanos();
            goesAtGivenUp = givenUp() + random.nextExponential();
        }

        boolean isOver(long nowNanos) {
            long ageNanos = nowNanos - openedNanos;
            if (!ready) {
                return openedNanos - unreadySinceNanos < 0 || ageNanos > lifeNanos / UNREADY_SPEED_UP;
            }
            return ageNanos - (advice.sparedNanos() - sparedBeforeNanos) > lifeNanos || givenUp() > goesAtGivenUp;
        }

        /** A far client's connection ages as usual, however even the load is here. */
        boolean isOverIfFar(long nowNanos) {
            return nowNanos - openedNanos > lifeNanos;
        }

        private double givenUp() {
            return own.givenUp() + advice.givenUp();
        }
    }

    synchronized void setReady(boolean isReady, long nowNanos) {
        if (ready && !isReady) {
            unreadySinceNanos = nowNanos;
        }
        ready = isReady;
    }

    /** It holds only for the connections that come from the adviser's address, which it could as well end itself. */
    synchronized Advice adviceOf(InetAddress adviser, long nowNanos) {
        WeakReference<Advice> known = byAdviser.get(adviser);
        Advice advice = known == null ? null : known.get();
        if (advice == null) {
            advice = new Advice(adviser, nowNanos);
            byAdviser.remove(adviser); // Or the entry would keep its old key, which nothing holds.
            byAdviser.put(adviser, new WeakReference<>(advice));
        }
        return advice;
    }
}
