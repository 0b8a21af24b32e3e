package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.simulator.world.BidderNode;

/** Changing brokers is work for them, and must not keep itself going. The costs stand for ten times the bidders. */
@Tag("slow")
class LeaseStormTest {
    private static final int BIDDERS = 24;
    private static final long BROKER_NANOS_PER_ITEM = 10_000;
    private static final long BIDDER_NANOS_PER_ITEM = 1_000;

    @Test
    void aFleetSettlesAfterItsStartASlowSpellAndABrokersDeath() {
        var fleet = new BusyFleet(BIDDERS, 12_000, 3);
        fleet.world.brokers().forEach(broker -> broker.workAt(BROKER_NANOS_PER_ITEM));
        for (BidderNode bidder : fleet.world.bidders()) {
            bidder.start();
            bidder.workAt(BIDDER_NANOS_PER_ITEM);
        }
        assertThat(fleet.runFor(15_000).filledLeases).isLessThan(3 * BIDDERS / 2);

        fleet.startBids();
        fleet.world.brokers().forEach(broker -> broker.workAt(10 * BROKER_NANOS_PER_ITEM));
        assertThat(fleet.runFor(10_000).offeredLeases).isPositive();
        fleet.world.brokers().forEach(broker -> broker.workAt(BROKER_NANOS_PER_ITEM));
        fleet.runFor(10_000);

        BusyFleet.Counts later = fleet.runFor(10_000);
        assertThat(later.filledLeases).as("%s", later).isLessThan(BIDDERS / 2);
        assertThat(later.fleetSizes).as("%s", later).allMatch(size -> size < 3 * BIDDERS / 2);
        assertThat(later.stepsWithoutPermit).as("%s", later).isZero();

        fleet.kill(fleet.world.brokers().getFirst());
        BusyFleet.Counts afterDeath = fleet.runFor(15_000);
        assertThat(afterDeath.filledLeases).as("%s", afterDeath).isLessThan(BIDDERS);
        assertThat(afterDeath.percentWithoutPermit()).as("%s", afterDeath).isLessThan(0.5);
    }
}
