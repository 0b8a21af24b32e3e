package org.tamberlane.admin.campaigns;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitWindowTest {
    private final CommitWindow window = new CommitWindow();

    @Test
    void opensOverALongRoundTripAndClosesOnceBatchesQueue() {
        assertThat(window.batches()).isEqualTo(4);

        commit(20, Duration.ofMillis(300));
        assertThat(window.batches()).isEqualTo(12);

        commit(4, Duration.ofMillis(500));
        assertThat(window.batches()).isEqualTo(4);
    }

    private void commit(int batches, Duration each) {
        for (int i = 0; i < batches; i++) {
            window.committedIn(each.toNanos());
        }
    }
}
