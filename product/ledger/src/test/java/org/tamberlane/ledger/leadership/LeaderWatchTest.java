package org.tamberlane.ledger.leadership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class LeaderWatchTest {
    @Test
    void aCandidateKeepsItsPlaceWhileASlowDiskSavesItsVote() throws Exception {
        var told = new CountDownLatch(6);

        LeaderWatch.repeatWhileSaving(told::countDown, () -> told.await(20, SECONDS));

        assertThat(told.getCount()).isZero();
    }

    @Test
    void aVoteThatCouldNotBeSavedDoesNotPassForARefusalToStand() {
        var refusal = new IOException("This replica has not caught up");
        var unsaved = new IllegalStateException(new IOException("No space left on device"));

        assertThatThrownBy(() -> standMeeting(refusal)).isSameAs(refusal);
        assertThatThrownBy(() -> standMeeting(unsaved))
                .isInstanceOf(IllegalStateException.class)
                .hasCause(unsaved);
    }

    private static void standMeeting(Exception failure) throws Exception {
        LeaderWatch.repeatWhileSaving(() -> {}, () -> {
            throw failure;
        });
    }
}
