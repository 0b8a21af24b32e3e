package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BidderNode;

/** All time here is virtual. */
@Tag("slow")
class SessionTest {
    @Test
    void scarceMoneyLeavesABidderWhoseSessionIsOver() {
        var market = new Market(12, SteadyCases.NOON, 7);
        var line = new Line("", 0, 250, 0);
        line.budgetNanoUsd = 12 * line.priceNanoUsd;
        line.winShare = 1;
        market.write(List.of(line));
        market.run(120_000);
        BidderNode left = market.world.bidders().getFirst();
        market.match(line, left);
        market.match(line, left);
        market.run(2_000);

        // The last bids are wanted elsewhere from now on.
        BidderNode other = market.world.bidders().getLast();
        for (int step = 0; step < 300; step++) {
            market.match(line, other);
            market.run(100);
        }
        assertThat(line.bids).isEqualTo(12);
    }
}
