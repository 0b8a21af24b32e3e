package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollClockTest {
    private static final long MILLIS = 1_000_000;

    private long now;
    private final PollClock polls = new PollClock(0);

    @Test
    void longTurnsAreOverloadOnlyAfterHalfASecond() throws Exception {
        assertThat(isOverloadedAfter(49, 10, 500)).isFalse();
        assertThat(isOverloadedAfter(1, 10, 500)).isTrue();
    }

    @Test
    void overloadOutlastsOneShortTurnButNotMany() throws Exception {
        isOverloadedAfter(100, 10, 500);
        assertThat(isOverloadedAfter(1, 5, 250)).isTrue();
        assertThat(isOverloadedAfter(100, 1, 50)).isFalse();
    }

    @Test
    void pausesAreNotOverload() throws Exception {
        assertThat(isOverloadedAfter(100, 30, 10)).isFalse();
        assertThat(isOverloadedAfter(1, 5_000, 500)).isFalse();
    }

    private boolean isOverloadedAfter(int turns, long turnMillis, int requests) throws Exception {
        for (int turn = 0; turn < turns; turn++) {
            for (int i = 0; i < requests; i++) {
                polls.countRequest();
            }
            now += turnMillis * MILLIS;
            polls.polled(now, requests);
        }
        return polls.isOverloaded();
    }
}
