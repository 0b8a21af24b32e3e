package org.tamberlane.http.arrival;

/**
 * The earliest moment at which the bytes being read from one socket can have arrived. That is its loop's {@link
 * PollClock}, except while the polls say nothing about this socket: it is new, was not being read, or was left with
 * bytes in it.
 */
public final class SocketClock {
    private final PollClock polls;
    private long emptyAtNanos;
    private long watchedSinceNanos;

    public SocketClock(PollClock polls, long emptyAtNanos, long nowNanos) {
        this.polls = polls;
        this.emptyAtNanos = emptyAtNanos;
        watchedSinceNanos = nowNanos;
    }

    public long earliestArrivalNanos() {
        if (polls.emptyAtNanos() - watchedSinceNanos > 0) {
            emptyAtNanos = polls.emptyAtNanos();
        }
        return emptyAtNanos;
    }

    /** Says whether the polls include this socket from now on. */
    public void setWatched(boolean watched, long nowNanos) {
        distrustPollsUntil(nowNanos + (watched ? 0 : Long.MAX_VALUE / 2));
    }

    /** Says that old bytes may remain in the socket: only a poll that starts after {@code nanos} can rule that out. */
    public void distrustPollsUntil(long nanos) {
        earliestArrivalNanos();
        watchedSinceNanos = nanos;
    }
}
