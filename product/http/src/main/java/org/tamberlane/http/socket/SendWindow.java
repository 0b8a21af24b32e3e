package org.tamberlane.http.socket;

import org.tamberlane.http.linux.Sending;

/**
 * Says how long TCP would hold back the end of an answer on one socket. The kernel takes far more than it may send at once, and
 * what it has taken can't become a no-bid. See journal/large-bids.md.
 */
final class SendWindow {
    /** The client must read before the end can leave, and nothing says when it will. */
    static final long NEVER = Long.MAX_VALUE / 2;

    /** What Linux sends at once on a new connection, and on one that has rested. */
    private static final int FIRST_SEGMENTS = 10;

    // At least this much can leave at once, however long the socket rests. So the kernel is asked only every few
    // answers.
    private long freeBytes;
    private int freeSegments;
    private int segmentBytes = 1;

    boolean isKnownToFit(int bytes) {
        return bytes <= freeBytes && Math.ceilDiv(bytes, segmentBytes) <= freeSegments;
    }

    void count(int sentBytes) {
        freeBytes = Math.max(0, freeBytes - sentBytes);
        freeSegments = Math.max(0, freeSegments - Math.ceilDiv(sentBytes, segmentBytes));
    }

    long delayNanos(int bytes, Sending tcp) {
        segmentBytes = tcp.segmentBytes();
        freeBytes = tcp.freePeerBytes();
        int restedSegments = Math.min(tcp.congestionSegments(), FIRST_SEGMENTS);
        freeSegments = restedSegments - tcp.waitingSegments();
        if (bytes > freeBytes) {
            return NEVER;
        }
        long segments = tcp.hasRested() ? restedSegments : tcp.congestionSegments();
        long left = tcp.waitingSegments() + Math.ceilDiv(bytes, segmentBytes) - segments;
        int roundTrips = 0;
        for (; left > 0; left -= segments) {
            roundTrips++;
            // Reno, which the listener chooses, doubles its window up to a threshold, and then adds one.
            segments = Math.max(segments + 1, Math.min(2 * segments, tcp.slowStartSegments()));
        }
        return roundTrips * tcp.roundTripNanos();
    }
}
