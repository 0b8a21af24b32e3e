package org.tamberlane.audit.reference;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeliveryTest {
    @Test
    void oneCampaignsGainHidesNoOthersLoss() {
        Delivery.Line both = Delivery.Line.ofCampaign(3, 150, 2, 100, 300, 200, 0.02)
                .plus(Delivery.Line.ofCampaign(1, 50, 2, 100, 40, 200, 0.01));

        assertThat(both.share()).isEqualTo(1);
        assertThat(both.cappedShare()).isEqualTo(0.75);
        assertThat(both.moneyBidShare()).isEqualTo(0.6);
        assertThat(both.lead()).isEqualTo(0.02);
    }
}
