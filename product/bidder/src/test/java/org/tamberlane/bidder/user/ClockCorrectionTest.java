package org.tamberlane.bidder.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockCorrectionTest {
    private final ClockCorrection correction = new ClockCorrection();
    private long trueMillis = 1_800_000_000_000L;

    @Test
    void aRightClockIsLeftAloneThoughTheBooksLagAfterAnOutage() {
        hear(5, 200, 0);
        trueMillis += 60_000;
        hear(2, 55_000, 0);
        assertThat(correction.millis()).isZero();
    }

    @Test
    void aWrongClockIsCorrectedAndSoIsALeap() {
        hear(1, 0, 600_000);
        assertThat(correction.millis()).isEqualTo(-600_000);
        hear(1, 0, -600_000);
        assertThat(correction.millis()).isEqualTo(600_000);
        hear(32, 0, 0);
        assertThat(correction.millis()).isZero();
    }

    @Test
    void booksThatAreTakenBackAreFollowedAtOnce() {
        hear(5, 0, 0);
        hear(1, 600_000, 0);
        assertThat(correction.millis()).isEqualTo(-600_000);
    }

    @Test
    void aLeapAheadIsCorrectedAtOnce() {
        hear(5, 0, 0);
        hear(1, 0, 600_000);
        assertThat(correction.millis()).isEqualTo(-600_000);
    }

    @Test
    void booksThatAwaitTheTimeEndTheCorrection() {
        hear(1, 600_000, 0);
        correction.hear(0, trueMillis, TimeUnit.MILLISECONDS.toNanos(trueMillis));
        assertThat(correction.millis()).isZero();
    }

    private void hear(int seconds, long lagMillis, long errorMillis) {
        for (int i = 0; i < seconds; i++) {
            trueMillis += 1_000;
            correction.hear(
                    trueMillis - lagMillis, trueMillis + errorMillis, TimeUnit.MILLISECONDS.toNanos(trueMillis));
        }
    }
}
