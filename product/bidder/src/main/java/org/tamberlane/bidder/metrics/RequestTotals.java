package org.tamberlane.bidder.metrics;

import static org.tamberlane.bidder.metrics.ExchangeMeters.LATENCY_BOUNDS_MICROS;
import static org.tamberlane.bidder.metrics.Meters.PREFIX;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.auction.NoBidReason;

/** Adds up the threads' {@link ExchangeMeters} at each scrape. */
final class RequestTotals {
    private final Map<String, List<ExchangeMeters>> threadsByExchange = new ConcurrentHashMap<>();
    private final PrometheusRegistry registry;

    RequestTotals(PrometheusRegistry registry) {
        this.registry = registry;
        counter(
                "requests_total",
                "Bid requests, by their answer.",
                (out, threads) -> report(out, threads, ExchangeMeters.Outcome.values(), each -> each.byOutcome),
                "exchange",
                "outcome");
        counter(
                "bids_total",
                "Bids sent. A response can hold several.",
                (out, threads) -> out.call((double) sum(threads, each -> each.bids, 0), threads.getFirst().exchange),
                "exchange");
        counter(
                "no_bids_total",
                "Requests answered with no bid.",
                (out, threads) -> {
                    report(out, threads, NoBidReason.values(), each -> each.byNoBidReason);
                    report(out, threads, Decline.values(), each -> each.byDecline);
                },
                "exchange",
                "reason");
        registry.register(this::latency);
    }

    ExchangeMeters addThread(String exchange) {
        var meters = new ExchangeMeters(exchange);
        threadsByExchange.merge(
                exchange,
                List.of(meters),
                (old, added) -> Stream.concat(old.stream(), added.stream()).toList());
        return meters;
    }

    private void counter(
            String name,
            String help,
            BiConsumer<CounterWithCallback.Callback, List<ExchangeMeters>> reportExchange,
            String... labels) {
        CounterWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .callback(out -> threadsByExchange.values().forEach(threads -> reportExchange.accept(out, threads)))
                .register(registry);
    }

    private static void report(
            CounterWithCallback.Callback out,
            List<ExchangeMeters> threads,
            Enum<?>[] kinds,
            Function<ExchangeMeters, AtomicLongArray> counts) {
        for (Enum<?> kind : kinds) {
            out.call((double) sum(threads, counts, kind.ordinal()), threads.getFirst().exchange, Meters.label(kind));
        }
    }

    private HistogramSnapshot latency() {
        List<ExchangeMeters> all =
                threadsByExchange.values().stream().flatMap(List::stream).toList();
        double[] bounds = Arrays.stream(LATENCY_BOUNDS_MICROS)
                .mapToDouble(micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
                .toArray();
        long[] counts = IntStream.range(0, bounds.length)
                .mapToLong(bucket -> sum(all, each -> each.byLatency, bucket))
                .toArray();
        return HistogramSnapshot.builder()
                .name(PREFIX + "request_seconds")
                .help("From the earliest that a bid request can have reached the machine to its answer.")
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                        .sum(sum(all, each -> each.latencyMicros, 0) / 1e6)
                        .build())
                .build();
    }

    private static long sum(List<ExchangeMeters> threads, Function<ExchangeMeters, AtomicLongArray> counts, int index) {
        return threads.stream().mapToLong(each -> counts.apply(each).get(index)).sum();
    }
}
