package org.tamberlane.ledger.leadership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class LeaderWatchTest {
    @Test
    void aCandidateKeepsItsPlaceWhileASlowDiskSavesItsVote() throws Exception {
        var told = new CountDownLatch(6);

        LeaderWatch.repeatWhileSaving(told::countDown, () -> told.await(20, SECONDS));

        assertThat(told.getCount()).isZero();
    }
}
