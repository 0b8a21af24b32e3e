package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.http.RequestHandler.Kind;

class TrafficTest {
    private final Traffic traffic = new Traffic();

    @Test
    void onlyManyLossesAndNoWinLetAConnectionWaitOutNaps() {
        assertThat(traffic.mayBringWins(false)).isTrue();
        losses(Traffic.TELLING_LOSSES - 1);
        assertThat(traffic.mayBringWins(false)).isTrue();
        losses(1);
        assertThat(traffic.mayBringWins(false)).isFalse();
        assertThat(traffic.mixesWinsAndLosses()).isFalse();
    }

    @Test
    void itDoesNotWaitIfAnotherConnectionHasMixedThem() {
        losses(Traffic.TELLING_LOSSES);
        assertThat(traffic.mayBringWins(true)).isTrue();
    }

    @Test
    void oneWinAmongLossesIsNeverForgotten() {
        losses(Traffic.TELLING_LOSSES);
        notice();
        losses(10 * Traffic.TELLING_LOSSES);
        assertThat(traffic.mayBringWins(false)).isTrue();
        assertThat(traffic.mixesWinsAndLosses()).isTrue();
    }

    @Test
    void winsAloneAreNoMixture() {
        notice();
        assertThat(traffic.mayBringWins(false)).isTrue();
        assertThat(traffic.mixesWinsAndLosses()).isFalse();
    }

    @Test
    void aLossAmongBidRequestsStillWarnsOfWins() {
        traffic.sawRequest(Kind.URGENT);
        losses(1);
        assertThat(traffic.isMixed()).isTrue();
    }

    private void losses(int count) {
        for (int i = 0; i < count; i++) {
            traffic.markExpendable();
            notice();
        }
    }

    private void notice() {
        traffic.startRead(200);
        traffic.sawRequest(Kind.PATIENT);
    }
}
