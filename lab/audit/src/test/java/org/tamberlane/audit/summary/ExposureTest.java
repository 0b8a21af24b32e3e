package org.tamberlane.audit.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ExposureTest {
    private record Bid(long time, long released, long price) {}

    @Property(seed = "1", tries = 200)
    void mergedCoarseSeriesNeverShowMoreThanWasAtStake(
            @ForAll long seed, @ForAll @IntRange(min = 2, max = 500) int steps) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Bid> bids = Stream.generate(() -> random.nextLong(60 * Times.SECOND))
                .map(time -> new Bid(time, time + 1 + random.nextLong(20 * Times.SECOND), random.nextLong(1, 100)))
                .limit(200)
                .toList();
        Exposure[] machines = {new Exposure(), new Exposure()};
        for (Bid bid : bids) {
            int machine = random.nextInt(2);
            machines[machine].addBid(bid.time(), bid.time(), bid.price());
            machines[machine].change(bid.released(), -bid.price());
            machines[machine].limitTo(steps << machine);
        }
        machines[0].addAll(Exposure.decode(machines[1].encode()));

        assertThat(machines[0].points()).isNotEmpty().allSatisfy(point -> {
            long bidTime = bids.stream()
                    .mapToLong(Bid::time)
                    .filter(time -> time >> 20 == point.bidTime() >> 20)
                    .max()
                    .orElseThrow();
            long atStake = bids.stream()
                    .filter(bid -> bid.time() <= bidTime && bid.released() > bidTime)
                    .mapToLong(Bid::price)
                    .sum();
            assertThat(point.committed()).isLessThanOrEqualTo(atStake);
        });
    }
}
