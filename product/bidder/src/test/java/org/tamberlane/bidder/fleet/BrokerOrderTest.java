package org.tamberlane.bidder.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.node.config.BrokerConfig;

class BrokerOrderTest {
    @Test
    void aNewBrokerTakesItsShareOfItsRegionAndNoOtherBidderMoves() {
        int moved = 0;
        for (int number = 0; number < 600; number++) {
            var order = new BrokerOrder(brokers("far-1", "near-1", "near-2"), "bidder-" + number, "near");
            List<String> before = order.names();

            order.follow(brokers("near-3", "far-1", "near-1", "near-2"));

            assertThat(order.names()).hasSize(4).endsWith("far-1").containsSubsequence(before);
            moved += order.names().getFirst().equals("near-3") ? 1 : 0;
        }
        assertThat(moved).isBetween(170, 230);
    }

    @Test
    void aBrokerThatIsNoLongerListedIsLeftOut() {
        var order = new BrokerOrder(brokers("far-1", "near-1", "near-2"), "bidder", "near");

        order.follow(brokers("far-1", "near-2"));

        assertThat(order.names()).containsExactly("near-2", "far-1");
    }

    private static List<BrokerConfig> brokers(String... names) {
        return Stream.of(names)
                .map(name -> new BrokerConfig(name, name.substring(0, name.indexOf('-')), "", "", 1, 2, Path.of("")))
                .toList();
    }
}
