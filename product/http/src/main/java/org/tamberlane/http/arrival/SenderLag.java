package org.tamberlane.http.arrival;

import java.util.concurrent.TimeUnit;

/**
 * How long one socket's sender may have been kept from sending. While bytes pile up unread, the kernel closes its window or
 * delays its acknowledgements, and the sender keeps the rest. That comes a round trip or more after the socket has been
 * emptied, so an empty socket does not prove it new.
 *
 * <p>Bytes that follow a pile are dated earlier by as long as the pile waited, and the waits of piles that fill the window add
 * up until the sender has caught up. The lag ends once it has sent less than it could have. Until then it falls by degrees.
 */
public final class SenderLag {
    /** Less than a sender may send before it needs an acknowledgement. */
    private static final int PILE_BYTES = 8 * 1024;

    /** Less than any window. */
    private static final int LEAST_FULL_BYTES = 2 * 1024;

    /** A sender with bytes waiting sends more than this in each round trip. */
    private static final int TRICKLE_BYTES = 4 * 1024;

    private static final long LEAST_ROUND_TRIP_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long MOST_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A sender that is behind is taken to gain at least one part in this many of the time that passes. */
    private static final int CATCHING_UP = 4;

    /** A stall's own pile may end between requests, and a flight of the backlog may by chance. */
    private static final int TELLING_ENDS = 3;

    private long roundTripNanos = LEAST_ROUND_TRIP_NANOS;
    private int fullBytes = LEAST_FULL_BYTES;
    private long dateNanos;

    /** What has been read since the socket was empty, or in one round trip if that is longer. */
    private long pileBytes;

    private long pileSinceNanos;

    private long pileWaitedNanos;
    private int endsSinceStall;

    private long lagNanos;
    private long fallsFromNanos;

    /** What has been read since the sender was last held back or judged. */
    private long freeBytes;

    private long freeSinceNanos;

    public SenderLag(long emptyAtNanos) {
        dateNanos = pileSinceNanos = emptyAtNanos;
    }

    /** Returns the earliest that the bytes of a read could have arrived, had the socket always been read at once. */
    public long date(long emptyAtNanos, int bytes) {
        if (emptyAtNanos - pileSinceNanos >= roundTripNanos) {
            pileSinceNanos = emptyAtNanos;
            pileBytes = 0;
        }
        pileBytes += bytes;
        if (lagNanos > 0) {
            catchUp(emptyAtNanos);
            freeBytes += bytes;
        }
        dateNanos += Math.max(0, emptyAtNanos - lagNanos - dateNanos);
        return dateNanos;
    }

    private void catchUp(long emptyAtNanos) {
        if (emptyAtNanos - fallsFromNanos > 0) {
            lagNanos = Math.max(0, lagNanos - (emptyAtNanos - fallsFromNanos) / CATCHING_UP);
            fallsFromNanos = emptyAtNanos;
        }
        long freeNanos = emptyAtNanos - freeSinceNanos;
        if (freeNanos > 2 * roundTripNanos + Math.min(lagNanos / CATCHING_UP, MOST_JITTER_NANOS)) {
            lagNanos = freeBytes < TRICKLE_BYTES * (freeNanos / roundTripNanos - 1) ? 0 : lagNanos;
            freeSinceNanos = emptyAtNanos;
            freeBytes = 0;
        }
    }

    /** If so, {@link #weighPile} must follow the read. */
    public boolean hasPile() {
        return pileBytes >= Math.min(PILE_BYTES, fullBytes);
    }

    /** Takes the socket's state just after a read, and returns whether its window may have been full. */
    public boolean weighPile(long emptyAtNanos, long nowNanos, int windowBytes, long roundTripNanos) {
        this.roundTripNanos = Math.max(roundTripNanos, LEAST_ROUND_TRIP_NANOS);
        // Some of the window is on the wire, or too small for a segment.
        fullBytes = Math.max(windowBytes / 3 * 2, LEAST_FULL_BYTES);
        boolean full = pileBytes >= fullBytes;
        if (!hasPile()) {
            return false;
        }
        pileWaitedNanos = nowNanos - emptyAtNanos;
        endsSinceStall = pileWaitedNanos > MOST_JITTER_NANOS ? 0 : endsSinceStall;
        if (full || pileWaitedNanos > lagNanos) {
            lagNanos = full ? nowNanos - dateNanos : pileWaitedNanos;
            fallsFromNanos = nowNanos + this.roundTripNanos;
            freeSinceNanos = nowNanos;
            freeBytes = 0;
        }
        return full;
    }

    /**
     * Says that the socket ran empty between two requests. A backlog is cut into segments with no regard for those, so the sender
     * had none then, and only the last pile can have held it back.
     */
    public void endedBetweenRequests() {
        endsSinceStall = Math.min(endsSinceStall + 1, TELLING_ENDS);
        if (endsSinceStall == TELLING_ENDS) {
            lagNanos = Math.min(lagNanos, pileWaitedNanos);
        }
    }
}
