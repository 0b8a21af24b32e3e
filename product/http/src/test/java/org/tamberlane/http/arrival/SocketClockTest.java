package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketClockTest {
    private long now;
    private final PollClock polls = new PollClock(() -> now);

    @Test
    void bytesOnAnIdleConnectionAreAsNewAsTheLastEmptyPoll() throws Exception {
        var socket = new SocketClock(polls, 0, 0);
        poll(9_000, 0);
        assertThat(socket.earliestArrivalNanos()).isEqualTo(9_000);
    }

    @Test
    void bytesFoundAfterAPauseDateFromBeforeIt() throws Exception {
        var socket = new SocketClock(polls, 0, 0);
        poll(100, 1);
        poll(9_000, 1);
        assertThat(socket.earliestArrivalNanos()).isEqualTo(100);
    }

    @Test
    void aNewConnectionKeepsItsTimeInTheAcceptQueueUntilItHasBeenPolled() throws Exception {
        poll(9_000, 0);
        var socket = new SocketClock(polls, 5, 9_001);
        poll(9_002, 1);
        assertThat(socket.earliestArrivalNanos()).isEqualTo(5);
        poll(9_003, 1);
        assertThat(socket.earliestArrivalNanos()).isEqualTo(9_002);
    }

    @Test
    void bytesLeftBehindByAReadKeepTheirAge() throws Exception {
        var socket = new SocketClock(polls, 0, 0);
        poll(100, 0);
        poll(9_000, 1);
        socket.distrustPollsUntil(9_001);
        poll(9_002, 1);
        assertThat(socket.earliestArrivalNanos()).isEqualTo(100);
    }

    private void poll(long at, int ready) throws Exception {
        now = at;
        polls.calculateStrategy(() -> ready, false);
    }
}
