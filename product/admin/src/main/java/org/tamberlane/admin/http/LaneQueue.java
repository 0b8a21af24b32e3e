package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.tamberlane.admin.shard.UnavailableException;

/**
 * The calls that are running in one lane, and those that wait to. While any waits, calls whose clients have stalled are
 * dropped. The oldest running call gets whatever memory it asks for, so that every valid call can run when it is alone.
 */
final class LaneQueue {
    private static final int MAX_WAITING = 2_048;
    private static final long CHECK_MILLIS = 50;

    /** One call's share of the lane. */
    static final class Place {
        private final Client client;
        private long bytes;
        private long wantedBytes;
        private CountDownLatch granted = new CountDownLatch(0);

        Place(Client client) {
            this.client = client;
        }
    }

    private final Lane lane;
    private final Duration maxWait;
    private final Duration maxStall;
    private final SequencedSet<Place> running = new LinkedHashSet<>();
    private final SequencedSet<Place> waiting = new LinkedHashSet<>();
    private long usedBytes;

    LaneQueue(Lane lane, Duration maxWait, Duration maxStall) {
        this.lane = lane;
        this.maxWait = maxWait;
        this.maxStall = maxStall;
    }

    /** Returns once the call is running with this many more bytes. Whether or not it throws, call {@link #leave}. */
    void take(Place place, long moreBytes, Runnable whileWaiting) {
        long startNanos = System.nanoTime();
        CountDownLatch granted = ask(place, moreBytes);
        try {
            while (!granted.await(CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
                if (System.nanoTime() - startNanos > maxWait.toNanos()) {
                    throw busy();
                }
                whileWaiting.run();
                dropStalled();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    synchronized void leave(Place place) {
        waiting.remove(place);
        running.remove(place);
        usedBytes -= place.bytes;
        place.bytes = 0;
        waiting.removeIf(this::grant);
    }

    synchronized int running() {
        return running.size();
    }

    private synchronized CountDownLatch ask(Place place, long moreBytes) {
        place.wantedBytes = moreBytes;
        place.granted = new CountDownLatch(1);
        if (!grant(place)) {
            if (waiting.size() >= MAX_WAITING) {
                throw busy();
            }
            waiting.add(place);
        }
        return place.granted;
    }

    private boolean grant(Place place) {
        boolean oldest = running.isEmpty() || running.getFirst().equals(place);
        boolean hasTurn = running.size() < lane.maxCalls || running.contains(place);
        // A call that is over the limit by itself leaves room for small ones.
        long countedBytes =
                running.isEmpty() ? 0 : usedBytes - Math.max(0, running.getFirst().bytes - lane.maxBytes / 2);
        if (!hasTurn || (!oldest && place.wantedBytes > 0 && countedBytes + place.wantedBytes > lane.maxBytes)) {
            return false;
        }
        running.add(place);
        place.bytes += place.wantedBytes;
        usedBytes += place.wantedBytes;
        place.granted.countDown();
        return true;
    }

    private synchronized void dropStalled() {
        running.forEach(place -> place.client.dropIfStalledFor(maxStall));
    }

    private UnavailableException busy() {
        return new UnavailableException("this node is busy with other " + lane.calls);
    }
}
