package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
    private static final int MEGABYTE = 1 << 20;
    private static final long SECOND = 1_000_000_000;

    private final SnapshotSchedule schedule = new SnapshotSchedule(128L * MEGABYTE, 0);

    @ParameterizedTest
    @CsvSource({"0, 2", "1, 8", "16, 128", "1000, 128"})
    void theLogBetweenSnapshotsFollowsTheSizeOfTheState(long stateMegabytes, int logMegabytes) {
        schedule.sized(stateMegabytes * MEGABYTE);
        for (int i = 0; i < logMegabytes; i++) {
            assertThat(schedule.isDue(false, 0)).isFalse();
            schedule.applied(MEGABYTE);
        }
        assertThat(schedule.isDue(false, 0)).isTrue();

        schedule.restart();
        assertThat(schedule.isDue(false, 0)).isFalse();
    }

    @Test
    void aSnapshotWaitsForAnotherShardsButNotForEver() {
        assertThat(schedule.waitsForAnother(true, SECOND)).isTrue();
        assertThat(schedule.waitsForAnother(false, 2 * SECOND)).isFalse();

        schedule.restart();
        assertThat(schedule.waitsForAnother(true, 20 * SECOND)).isTrue();
        assertThat(schedule.waitsForAnother(true, 29 * SECOND)).isTrue();
        assertThat(schedule.waitsForAnother(true, 30 * SECOND)).isFalse();
    }

    @Test
    void aStallDuringOneSnapshotPutsOffTheNextByAMinuteAtMost() {
        schedule.written(0, 600 * SECOND);

        assertThat(schedule.isDue(true, 659 * SECOND)).isFalse();
        assertThat(schedule.isDue(true, 660 * SECOND)).isTrue();
    }

    @Test
    void anEarlySnapshotWaitsLongerThanOneThatIsNeeded() {
        schedule.written(0, SECOND);
        schedule.applied(100 * MEGABYTE);

        assertThat(schedule.isDue(true, 3 * SECOND)).isFalse();
        assertThat(schedule.isDue(true, 4 * SECOND)).isTrue();
        assertThat(schedule.isDue(false, 13 * SECOND)).isFalse();
        assertThat(schedule.isDue(false, 14 * SECOND)).isTrue();
    }
}
