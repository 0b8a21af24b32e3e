package org.tamberlane.bidder.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
    @Test
    void aValueCountsInTheFirstBucketThatHoldsIt() {
        var histogram = new LatencyHistogram("wait_seconds", "A wait.");
        LongStream.of(0, 250_000, 250_001, 15_000_000, 2_000_000_000).forEach(histogram::observe);
        var point = histogram.collect().getDataPoints().getFirst();
        assertThat(point.getClassicBuckets().stream().map(ClassicHistogramBucket::getCount))
                .containsExactly(2L, 1L, 0L, 0L, 0L, 0L, 1L, 0L, 0L, 0L, 0L, 0L, 1L);
        assertThat(point.getCount()).isEqualTo(5);
        assertThat(point.getSum()).isBetween(2.0155, 2.0156);
    }
}
