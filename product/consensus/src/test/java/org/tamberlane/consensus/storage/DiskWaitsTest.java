package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskWaitsTest {
    private static final long SECOND = 1_000_000_000;

    private final DiskWaits disk = new DiskWaits();

    @Test
    void aDiskHangsWhileNothingThatWaitsForItEnds() {
        disk.begin(100 * SECOND);
        disk.begin(104 * SECOND);
        assertThat(disk.hangs(104 * SECOND)).isFalse();
        assertThat(disk.hangs(105 * SECOND)).isTrue();

        disk.end(106 * SECOND);
        assertThat(disk.hangs(106 * SECOND)).isFalse();
    }

    @Test
    void aDiskThatWasQuickHangsSoonerThanOneThatWasSlow() {
        for (int write = 0; write < 20; write++) {
            disk.begin(0);
            disk.end(0);
        }
        disk.begin(0);
        assertThat(disk.hangs(14 * SECOND / 10)).isFalse();
        assertThat(disk.hangs(15 * SECOND / 10)).isTrue();

        disk.end(SECOND);
        disk.begin(SECOND);
        assertThat(disk.hangs(4 * SECOND)).isFalse();
        assertThat(disk.hangs(5 * SECOND)).isTrue();
    }

    @Test
    void aSlowDiskWithABacklogDoesNotHangAndNorDoesAnIdleOne() {
        for (int write = 0; write < 10; write++) {
            disk.begin(0);
        }
        for (long seconds = 4; seconds <= 40; seconds += 4) {
            assertThat(disk.hangs(seconds * SECOND)).isFalse();
            disk.end(seconds * SECOND);
        }
        assertThat(disk.hangs(100 * SECOND)).isFalse();
    }
}
