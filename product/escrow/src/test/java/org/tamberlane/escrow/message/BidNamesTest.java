package org.tamberlane.escrow.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BidNamesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theyAreExactlyTheFirstBidsThatFit() {
        for (int items = 2; items < 200; items++) {
            List<Bid> bids = Stream.generate(() -> BidNames.bid(
                            small(), small(), small(), large(), large(), large(), large() | random.nextInt(4)))
                    .limit(300)
                    .toList();

            BidNames names = BidNames.of(bids.iterator(), items);

            assertThat(List.copyOf(names)).isEqualTo(bids.subList(0, names.size()));
            assertThat(names.items()).isBetween(names.size() < bids.size() ? items - 2 : 0, items);
        }
    }

    private int small() {
        return random.nextInt(10) == 0 ? Integer.MAX_VALUE : 0;
    }

    private long large() {
        return random.nextInt(10) == 0 ? Long.MAX_VALUE : 0;
    }
}
