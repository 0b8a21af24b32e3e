package org.tamberlane.http.arrival;

/**
 * Knows the last moment at which one thread's sockets were empty: whatever it reads now arrived later.
 *
 * <p>The clock is read before each poll, so a freeze at any point makes the answer older, never newer. The thread must poll
 * regularly, or the answer ages while it sleeps.
 */
public final class PollClock {
    private long lastPollNanos;
    private long emptyAtNanos;
    private long reportedAfterNanos;

    public PollClock(long nowNanos) {
        reportedAfterNanos = emptyAtNanos = lastPollNanos = nowNanos;
    }

    /** Starts a turn, whose poll began after {@code nowNanos} and found this many files ready. */
    public void polled(long nowNanos, int ready) {
        // What the previous poll found has been read by now.
        emptyAtNanos = ready == 0 ? nowNanos : lastPollNanos;
        lastPollNanos = nowNanos;
        endReport();
    }

    /** Says that the poll's further sockets became ready after this. */
    void passed(long nanos) {
        reportedAfterNanos += Math.max(0, nanos - reportedAfterNanos);
    }

    /** Says that sockets are no longer read in the poll's order. */
    public void endReport() {
        reportedAfterNanos = emptyAtNanos;
    }

    /** As {@link #emptyAtNanos}, but it holds only for the socket that is being read, and so may be later. */
    long reportedAfterNanos() {
        return reportedAfterNanos;
    }

    public long emptyAtNanos() {
        return emptyAtNanos;
    }
}
