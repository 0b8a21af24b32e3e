package org.tamberlane.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StrainTest {
    private final Strain strain = new Strain(0);
    private int leaderlessShards;
    private long nowNanos;

    @Test
    void jitterOnePauseOrFreezesGiveNoSlack() {
        ticksAfter(50, 120, 120, 900, 50, 2_000, 50, 3_000, 50);

        assertThat(strain.slack()).isZero();
        assertThat(strain.electionSlack()).isZero();
    }

    @Test
    void pausesThatRecurGiveSlackForTenSeconds() {
        ticksAfter(300, 50, 400);
        assertThat(strain.slack()).isEqualTo(Duration.ofMillis(700));

        for (int i = 0; i < 200; i++) {
            ticksAfter(50);
        }
        assertThat(strain.slack()).isZero();
    }

    @Test
    void aLostLeaderIsStillReplacedWithinAPermit() {
        ticksAfter(1_400, 1_400);

        assertThat(strain.slack()).isEqualTo(Duration.ofMillis(1_250));
        assertThat(strain.electionSlack()).isEqualTo(Duration.ofSeconds(4));
    }

    @Test
    void manyShardsWithoutALeaderSpaceOutTheirElections() {
        leaderlessShards = 8;
        ticksAfter(50);
        assertThat(strain.electionSlack()).isZero();

        leaderlessShards = 48;
        ticksAfter(50);
        assertThat(strain.electionSlack()).isEqualTo(Duration.ofSeconds(3));
        assertThat(strain.slack()).isZero();
    }

    @Test
    void electionsThatKeepFailingGetLongerRounds() {
        assertThat(strain.electionSlack(2)).isZero();
        assertThat(strain.electionSlack(4)).isEqualTo(Duration.ofMillis(1_500));
        assertThat(strain.electionSlack(Long.MAX_VALUE)).isEqualTo(Duration.ofSeconds(4));

        ticksAfter(300, 50, 400);
        assertThat(strain.electionSlack(0)).isEqualTo(Duration.ofMillis(700));
    }

    private void ticksAfter(long... millis) {
        for (long each : millis) {
            nowNanos += Duration.ofMillis(each).toNanos();
            strain.tick(leaderlessShards, nowNanos);
        }
    }
}
