package org.tamberlane.bidder.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The library's histogram allocates twice for each value, unless the compiler happens to inline all of it. This one never does. */
final class LatencyHistogram implements Collector {
    private static final double[] BOUNDS_SECONDS = {
        0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.015, 0.025, 0.05, 0.08, 0.15, 1, Double.POSITIVE_INFINITY
    };

    private final String name;
    private final String help;
    private final LongAdder[] counts =
            Stream.generate(LongAdder::new).limit(BOUNDS_SECONDS.length).toArray(LongAdder[]::new);
    private final DoubleAdder sumSeconds = new DoubleAdder();

    LatencyHistogram(String name, String help) {
        this.name = name;
        this.help = help;
    }

    void observe(long nanos) {
        double seconds = Unit.nanosToSeconds(nanos);
        int bucket = 0;
        while (seconds > BOUNDS_SECONDS[bucket]) {
            bucket++;
        }
        counts[bucket].increment();
        sumSeconds.add(seconds);
    }

    @Override
    public HistogramSnapshot collect() {
        long[] totals = Stream.of(counts).mapToLong(LongAdder::sum).toArray();
        return HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, totals))
                        .sum(sumSeconds.sum())
                        .build())
                .build();
    }
}
