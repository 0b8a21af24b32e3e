package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollClockTest {
    private static final long MILLIS = 1_000_000;

    private long now;
    private final PollClock polls = new PollClock(() -> now);

    @Test
    void oneLongTurnIsABurstAndTheSecondIsOverload() throws Exception {
        assertThat(isOverloadedAfter(1, 10)).isFalse();
        assertThat(isOverloadedAfter(30, 1_000)).isFalse();
        assertThat(isOverloadedAfter(9, 300)).isTrue();
    }

    @Test
    void everyTurnStartsWithFullService() throws Exception {
        isOverloadedAfter(30, 1_000);
        isOverloadedAfter(30, 1_000);
        assertThat(isOverloadedAfter(7, 300)).isFalse();
    }

    @Test
    void slowTurnsWithFewRequestsArePauses() throws Exception {
        isOverloadedAfter(30, 10);
        assertThat(isOverloadedAfter(30, 10)).isFalse();
    }

    private boolean isOverloadedAfter(long turnMillis, int requests) throws Exception {
        polls.calculateStrategy(() -> requests, false);
        for (int i = 0; i < requests; i++) {
            polls.countRequest();
        }
        now += turnMillis * MILLIS;
        return polls.isOverloaded(now);
    }
}
