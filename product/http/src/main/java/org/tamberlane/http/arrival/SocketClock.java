package org.tamberlane.http.arrival;

/**
 * The earliest moment at which the bytes being read from one socket can have arrived. That is its thread's {@link
 * PollClock}, except while the polls say nothing about this socket: it is new, was not being read, or was left with
 * bytes in it.
 */
public final class SocketClock {
    private static final long NEVER_NANOS = Long.MAX_VALUE / 2;

    private long emptyAtNanos;
    private long watchedSinceNanos;

    /** For a socket that is not watched yet. */
    public SocketClock(long emptyAtNanos) {
        this.emptyAtNanos = emptyAtNanos;
        watchedSinceNanos = emptyAtNanos + NEVER_NANOS;
    }

    /** For a read that is under way. */
    public long earliestArrivalNanos(PollClock polls) {
        return follow(polls) ? polls.reportedAfterNanos() : emptyAtNanos;
    }

    /** Returns whether the polls speak for this socket. */
    private boolean follow(PollClock polls) {
        boolean isCovered = polls.emptyAtNanos() - watchedSinceNanos > 0;
        emptyAtNanos = isCovered ? polls.emptyAtNanos() : emptyAtNanos;
        return isCovered;
    }

    public void setEmptyAt(long nanos) {
        emptyAtNanos = nanos;
    }

    /** Says whether the polls include this socket from now on. Old bytes may be in it until one has started after this. */
    public void setWatched(PollClock polls, boolean watched, long nowNanos) {
        follow(polls);
        watchedSinceNanos = nowNanos + (watched ? 0 : NEVER_NANOS);
    }
}
