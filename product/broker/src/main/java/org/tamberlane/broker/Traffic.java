package org.tamberlane.broker;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.GaugeDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The metrics of a broker's links. */
final class Traffic {
    /** Those for the peers of one role. */
    record Side(
            GaugeDataPoint links,
            CounterDataPoint sentBytes,
            CounterDataPoint receivedBytes,
            CounterDataPoint dropped) {}

    private final Gauge links;
    private final Counter bytes;
    private final Counter dropped;

    Traffic(PrometheusRegistry registry) {
        links = Gauge.builder()
                .name("tamberlane_broker_links")
                .help("Open links, by the peer's role.")
                .labelNames("peer")
                .register(registry);
        bytes = Counter.builder()
                .withoutExemplars()
                .name("tamberlane_broker_link_bytes_total")
                .help("Bytes of messages, before TLS.")
                .labelNames("peer", "direction")
                .register(registry);
        dropped = Counter.builder()
                .withoutExemplars()
                .name("tamberlane_broker_dropped_messages_total")
                .help("Messages not sent because their link was down or full.")
                .labelNames("peer")
                .register(registry);
    }

    Side side(String role) {
        return new Side(
                links.labelValues(role),
                bytes.labelValues(role, "sent"),
                bytes.labelValues(role, "received"),
                dropped.labelValues(role));
    }
}
