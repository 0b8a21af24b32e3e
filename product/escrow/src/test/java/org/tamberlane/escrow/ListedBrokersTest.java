package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListedBrokersTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(strings = {"b,a", "b"})
    void aBidderFollowsANewListWithoutAGapAndTakesItsMoneyAlong(String list) {
        rig.wallet.follow(List.of(list.split(",")));

        for (int step = 0; step < 25; step++) {
            assertThat(rig.bid()).isTrue();
            rig.run(200);
        }

        assertThat(rig.wallet.broker()).isEqualTo("b");
        assertThat(rig.wallet.leasesFrom("a")).isFalse();
        assertThat(rig.brokers.get("a").bidderLeases()).isZero();
    }
}
