package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClosingLeaseTest {
    private final Rig rig = new Rig();

    @Test
    void aBidderThatDrainsLateInAnOutageReturnsItsMoney() {
        rig.lost = Rig.Hop::withLedger;
        rig.run(Terms.LEASE_MILLIS + 2_000);

        rig.wallet.close(rig.nowNanos);
        rig.wallet.tick(rig.nowNanos);
        assertThat(rig.wallet.isClosed()).isFalse();
        rig.run(500);

        assertThat(rig.wallet.isClosed()).isTrue();
        assertThat(rig.brokers.get("a").bidderLeases()).isZero();
    }

    @Test
    void aDrainDoesNotWaitForABrokerThatHasLongBeenSilent() {
        rig.lost = hop -> !hop.withLedger();
        rig.run(Terms.LEASE_MILLIS + 2_000);

        rig.wallet.close(rig.nowNanos);
        rig.wallet.tick(rig.nowNanos);

        assertThat(rig.wallet.isClosed()).isTrue();
    }
}
