package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketClockTest {
    private final PollClock polls = new PollClock(0);

    @Test
    void bytesOnAnIdleConnectionAreAsNewAsTheLastEmptyPoll() throws Exception {
        var socket = watched(0, 0);
        poll(9_000, 0);
        assertThat(socket.earliestArrivalNanos(polls)).isEqualTo(9_000);
    }

    @Test
    void bytesFoundAfterAPauseDateFromBeforeIt() throws Exception {
        var socket = watched(0, 0);
        poll(100, 1);
        poll(9_000, 1);
        assertThat(socket.earliestArrivalNanos(polls)).isEqualTo(100);
    }

    @Test
    void aNewConnectionKeepsItsTimeInTheAcceptQueueUntilItHasBeenPolled() throws Exception {
        poll(9_000, 0);
        var socket = watched(5, 9_001);
        poll(9_002, 1);
        assertThat(socket.earliestArrivalNanos(polls)).isEqualTo(5);
        poll(9_003, 1);
        assertThat(socket.earliestArrivalNanos(polls)).isEqualTo(9_002);
    }

    @Test
    void bytesLeftBehindByAReadKeepTheirAge() throws Exception {
        var socket = watched(0, 0);
        poll(100, 0);
        poll(9_000, 1);
        socket.setWatched(polls, true, 9_001);
        poll(9_002, 1);
        assertThat(socket.earliestArrivalNanos(polls)).isEqualTo(100);
    }

    private void poll(long at, int ready) throws Exception {
        polls.polled(at, ready);
    }

    private SocketClock watched(long emptyAtNanos, long nowNanos) {
        var socket = new SocketClock(emptyAtNanos);
        socket.setWatched(polls, true, nowNanos);
        return socket;
    }

    @Test
    void aBookmarkDatesOnlyAReadThatFollowsItOfASocketThatThePollsCover() {
        var clock = new PollClock(0);
        var covered = new SocketClock(0);
        var leftWithBytes = new SocketClock(0);
        var setAside = new SocketClock(0);
        covered.setWatched(clock, true, 1);
        setAside.setWatched(clock, true, 1);
        clock.polled(10, 1);
        leftWithBytes.setWatched(clock, true, 11);
        clock.polled(50, 3);

        clock.passed(30);
        assertThat(covered.earliestArrivalNanos(clock)).isEqualTo(30);
        assertThat(leftWithBytes.earliestArrivalNanos(clock)).isZero();
        setAside.setWatched(clock, false, 51);
        assertThat(setAside.earliestArrivalNanos(clock)).isEqualTo(10);
        clock.endReport();
        assertThat(covered.earliestArrivalNanos(clock)).isEqualTo(10);
    }
}
