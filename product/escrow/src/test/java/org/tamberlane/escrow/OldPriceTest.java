package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A bidder may go on at an old price for a moment, but only if it was bidding at that price. */
class OldPriceTest {
    private final Rig rig = new Rig();

    @Test
    void anEditOfAnActiveCampaignLeavesTheRestOfThePermit() {
        rig.bidNanoUsd /= 2;
        rig.list(1, true);
        rig.run(1_000);

        assertThat(rig.oldPriceNanos).isPositive();
    }

    @Test
    void aResumedCampaignHasNoTimeAtItsPriceFromBeforeThePause() {
        rig.list(2, false);
        rig.run(1_000);
        rig.bidNanoUsd /= 2;
        rig.list(2, false);
        rig.run(5_000);
        rig.list(2, true);
        rig.run(1_000);

        assertThat(rig.oldPriceNanos).isNegative();
    }
}
