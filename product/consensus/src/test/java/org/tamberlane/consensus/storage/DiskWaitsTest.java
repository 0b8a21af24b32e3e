package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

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
    void knownIssueAHungDiskStillCountsAfterTwoSeconds() {
        disk.begin(0);
        expectToFail(() -> assertThat(disk.hangs(2 * SECOND)).isTrue());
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
