package org.tamberlane.status;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a bidder's rates off its Prometheus counters, so that no request is counted twice. */
final class TrafficMeter implements Supplier<Traffic> {
    private static final String PREFIX = "tamberlane_bidder_";

    /** The gauges, which would be most of a scrape's work, are left out. */
    private static final Set<String> NAMES = Stream.of("requests", "bids", "no_bids", "notices", "request_seconds")
            .map(PREFIX::concat)
            .collect(Collectors.toUnmodifiableSet());

    private final PrometheusRegistry registry;
    private Traffic lastTotals = Traffic.NONE;
    private long lastNanos = System.nanoTime();

    TrafficMeter(PrometheusRegistry registry) {
        this.registry = registry;
    }

    /** The rates since the last call. */
    @Override
    public Traffic get() {
        Traffic totals = totals(registry.scrape(NAMES::contains));
        long nowNanos = System.nanoTime();
        double seconds = Math.max(1, nowNanos - lastNanos) / 1e9;
        Traffic rates = totals.plus(lastTotals.map(count -> -count)).map(count -> Math.round(count / seconds));
        lastTotals = totals;
        lastNanos = nowNanos;
        return rates;
    }

    private static Traffic totals(MetricSnapshots metrics) {
        Map<String, Long> noBids = counters(metrics, "no_bids")
                .collect(Collectors.toMap(point -> point.getLabels().get("reason"), TrafficMeter::count, Long::sum));
        SortedMap<Long, Long> answers = new TreeMap<>();
        points(metrics, "request_seconds", HistogramDataPointSnapshot.class)
                .flatMap(histogram -> histogram.getClassicBuckets().stream())
                .forEach(bucket -> answers.merge(micros(bucket), bucket.getCount(), Long::sum));
        return new Traffic(
                sum(counters(metrics, "requests")),
                sum(counters(metrics, "bids")),
                sum(counters(metrics, "notices")
                        .filter(point -> "win".equals(point.getLabels().get("kind"))
                                && "saved".equals(point.getLabels().get("outcome")))),
                noBids,
                answers);
    }

    private static long micros(ClassicHistogramBucket bucket) {
        return Double.isInfinite(bucket.getUpperBound())
                ? Traffic.UNBOUNDED_MICROS
                : Math.round(bucket.getUpperBound() * 1e6);
    }

    private static Stream<CounterDataPointSnapshot> counters(MetricSnapshots metrics, String name) {
        return points(metrics, name, CounterDataPointSnapshot.class);
    }

    private static <T extends DataPointSnapshot> Stream<T> points(MetricSnapshots metrics, String name, Class<T> type) {
        return metrics.stream()
                .filter(metric -> metric.getMetadata().getName().equals(PREFIX + name))
                .flatMap(metric -> metric.getDataPoints().stream())
                .map(type::cast);
    }

    private static long sum(Stream<CounterDataPointSnapshot> points) {
        return points.mapToLong(TrafficMeter::count).sum();
    }

    private static long count(CounterDataPointSnapshot point) {
        return (long) point.getValue();
    }
}
