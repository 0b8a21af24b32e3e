package org.tamberlane.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeartbeatsTest {
    private static final long MILLI = 1_000_000;

    private final Strain strain = new Strain(0);
    private final Heartbeats heartbeats = new Heartbeats(strain, 0);

    @Test
    void entriesStandInForHeartbeatsUntilTheyAreHeldUp() {
        heartbeats.onSent(false, 0);
        heartbeats.onSent(false, 100 * MILLI);
        assertThat(heartbeats.waitNanos(false, 150 * MILLI, 150 * MILLI)).isEqualTo(70 * MILLI);

        heartbeats.onSent(false, 200 * MILLI);
        assertThat(heartbeats.waitNanos(false, 200 * MILLI, 200 * MILLI)).isNotPositive();
    }

    @Test
    void readsThatComeTogetherShareAHeartbeat() {
        heartbeats.onSent(false, 0);
        assertThat(heartbeats.waitNanos(true, 0, 0)).isNotPositive();

        heartbeats.onSent(true, 0);
        assertThat(heartbeats.waitNanos(true, 0, 4 * MILLI)).isEqualTo(6 * MILLI);
    }

    @Test
    void aStarvedLeaderGoesOnSendingToAFollowerThatAnswersLate() {
        strain.tick(0, 300 * MILLI);
        strain.tick(0, 600 * MILLI);
        heartbeats.onSent(true, 600 * MILLI);

        assertThat(heartbeats.isUnheard(1_600 * MILLI)).isFalse();
        assertThat(heartbeats.isUnheard(1_800 * MILLI)).isTrue();
    }

    @Test
    void aFollowerThatIsNotHeardGetsOneMessageASecond() {
        heartbeats.onSent(false, 0);
        heartbeats.onSent(true, 400 * MILLI);
        assertThat(heartbeats.isUnheard(440 * MILLI)).isFalse();
        assertThat(heartbeats.isUnheard(500 * MILLI)).isTrue();
        assertThat(heartbeats.waitNanos(true, 0, 500 * MILLI)).isEqualTo(900 * MILLI);

        heartbeats.onSent(true, 1_400 * MILLI);
        assertThat(heartbeats.isUnheard(1_500 * MILLI)).isTrue();
        heartbeats.onHeard();
        assertThat(heartbeats.isUnheard(1_500 * MILLI)).isFalse();
    }
}
