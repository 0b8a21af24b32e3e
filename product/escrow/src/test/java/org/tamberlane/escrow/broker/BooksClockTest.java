package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BooksClockTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void itCountsThroughAnOutageThoughStaleBooksCreepAndTellsOnlyOnceAsked() {
        var clock = new BooksClock();
        for (int second = 0; second <= 3; second++) {
            clock.hear(100_000 + second * 1_000L, second * SECOND);
        }
        clock.hear(103_010, 30 * SECOND);
        clock.hear(103_020, 31 * SECOND);
        assertThat(clock.millis(31 * SECOND)).isZero();

        clock.hear(0, 32 * SECOND);
        assertThat(clock.millis(33 * SECOND)).isEqualTo(133_000);
    }
}
