package org.tamberlane.node;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.tamberlane.node.config.NodeConfig;

/** The metrics that every role has. */
final class NodeMetrics {
    private NodeMetrics() {}

    static void register(PrometheusRegistry registry, NodeConfig self, Readiness readiness, ConfigWatch config) {
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        Info.builder()
                .name("tamberlane_node_info")
                .help("Which node this is.")
                .labelNames("node", "role", "region")
                .register(registry)
                .setLabelValues(self.name(), self.role().toString(), self.region());
        GaugeWithCallback.builder()
                .name("tamberlane_ready")
                .help("1 while this readiness check passes.")
                .labelNames("check")
                .callback(gauge -> readiness
                        .names()
                        .forEach(name -> gauge.call(readiness.whyNotReady(name).isEmpty() ? 1 : 0, name)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("tamberlane_config_refused")
                .help("1 while the fleet file on disk is invalid and an earlier one is in force.")
                .callback(gauge -> gauge.call(config.isRefused() ? 1 : 0))
                .register(registry);
        GaugeWithCallback.builder()
                .name("tamberlane_data_dir_free_bytes")
                .help("Space left on the disk that holds the data folder.")
                .callback(gauge -> gauge.call((double) self.dataDir().toFile().getUsableSpace()))
                .register(registry);
        Gauge.builder()
                .name("tamberlane_certificate_expiry_timestamp_seconds")
                .help("When the certificate that this node started with expires.")
                .register(registry)
                .set((double) config.current()
                        .tls()
                        .chain()
                        .getFirst()
                        .getNotAfter()
                        .toInstant()
                        .getEpochSecond());
    }
}
