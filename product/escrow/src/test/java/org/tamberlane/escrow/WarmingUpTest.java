package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bidder that is warming up, which is often starved. */
class WarmingUpTest {
    private final Rig rig = new Rig();
    private long leasesBefore;

    @BeforeEach
    void warmUp() {
        rig.wallet.setWarmingUp(true);
        leasesBefore = openedLeases();
    }

    @Test
    void itKeepsItsLeaseWhenItsOwnStallBreaksItsLink() {
        rig.stallWallet(6_000);
        rig.wallet.disconnected("a");
        loseFor(1_500, hop -> hop.broker().equals("a") && !hop.withLedger());
        rig.run(2_000);

        assertThat(openedLeases()).isEqualTo(leasesBefore);
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void itGoesBackToItsOwnBrokerWhenAStallHasOutlastedItsLease() {
        rig.stallWallet(Terms.LEASE_MILLIS + 2_000);
        for (int stall = 0; stall < 4; stall++) {
            rig.run(10);
            rig.stallWallet(2_500);
        }
        rig.run(3_000);

        assertThat(openedLeases()).isEqualTo(leasesBefore + 1);
        assertThat(rig.wallet.broker()).isEqualTo("a");
        assertThat(rig.bid()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLeavesABrokerThatStaysOfNoUse(boolean stillAnswers) {
        loseFor(8_000, hop -> hop.broker().equals("a") && (hop.withLedger() || !stillAnswers));

        assertThat(rig.wallet.broker()).isEqualTo("b");
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void itLeavesABrokerThatDrains() {
        rig.brokers.get("a").drain(rig.nowNanos);
        rig.run(1_500);

        assertThat(rig.wallet.broker()).isEqualTo("b");
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void onceWarmItMovesInTime() {
        rig.run(1_000);
        rig.wallet.setWarmingUp(false);
        rig.lost = hop -> hop.broker().equals("a");

        for (int step = 0; step < 300; step++) {
            rig.run(10);
            assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
        }
    }

    private void loseFor(long millis, Predicate<Rig.Hop> lost) {
        rig.lost = lost;
        rig.run(millis);
        rig.lost = _ -> false;
    }

    private long openedLeases() {
        return rig.brokers.get("a").openedLeases() + rig.brokers.get("b").openedLeases();
    }
}
