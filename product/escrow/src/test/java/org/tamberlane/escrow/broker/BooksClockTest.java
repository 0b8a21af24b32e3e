package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.BooksTime;

class BooksClockTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void itCountsThroughAnOutageThoughStaleBooksCreepAndTellsOnlyOnceAsked() {
        var clock = new BooksClock();
        for (int second = 0; second <= 3; second++) {
            clock.hear(new BooksTime(100_000 + second * 1_000L, 2), second * SECOND);
        }
        clock.hear(new BooksTime(103_010, 2), 30 * SECOND);
        clock.hear(new BooksTime(103_020, 2), 31 * SECOND);
        assertThat(clock.counted(31 * SECOND)).isEqualTo(BooksTime.UNKNOWN);

        clock.hear(BooksTime.UNKNOWN, 32 * SECOND);
        assertThat(clock.counted(33 * SECOND)).isEqualTo(new BooksTime(133_000, 2));
    }
}
