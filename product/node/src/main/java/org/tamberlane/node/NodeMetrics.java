package org.tamberlane.node;

import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.tamberlane.campaign.TimeZones;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.job.Job;
import org.tamberlane.node.tls.NodeCertificate;

/** The metrics that every role has. */
final class NodeMetrics {
    private NodeMetrics() {}

    static void register(PrometheusRegistry registry, NodeConfig self, Readiness readiness, BooleanSupplier isRefused) {
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        Info.builder()
                .name("tamberlane_node_info")
                .help("Which node this is.")
                .labelNames("node", "role", "region")
                .register(registry)
                .setLabelValues(self.name(), self.role().toString(), self.region());
        Info.builder()
                .name("tamberlane_time_zones_info")
                .help("The edition of the time-zone database that this node has.")
                .labelNames("edition")
                .register(registry)
                .setLabelValues(TimeZones.edition());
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
                .help("1 while the fleet file or HTTPS certificate on disk is invalid and an earlier one is in force.")
                .callback(gauge -> gauge.call(isRefused.getAsBoolean() ? 1 : 0))
                .register(registry);
        GaugeWithCallback.builder()
                .name("tamberlane_job_overdue_seconds")
                .help("For how long this periodic job has failed or hung.")
                .labelNames("name")
                .callback(gauge -> Job.overdue().forEach((name, time) -> gauge.call(time.toMillis() / 1e3, name)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("tamberlane_data_dir_free_bytes")
                .help("Space left on the disk that holds the data folder.")
                .callback(gauge -> gauge.call((double) self.dataDir().toFile().getUsableSpace()))
                .register(registry);
    }

    /** Returns how to show a certificate that is taken up later. A renewed file alone must not quiet the alert. */
    static BiConsumer<String, Instant> registerExpiries(
            PrometheusRegistry registry, FleetConfig fleet, NodeCertificate certificate) {
        Gauge gauge = Gauge.builder()
                .name("tamberlane_certificate_expiry_timestamp_seconds")
                .help("When each certificate that this node uses expires, by the setting that names it.")
                .labelNames("setting")
                .register(registry);
        BiConsumer<String, Instant> show =
                (setting, expiry) -> gauge.labelValues(setting).set((double) expiry.getEpochSecond());
        show.accept("tls.cert_file", certificate.expiry());
        show.accept("tls.ca_file", certificate.authorityExpiry());
        HttpsFiles.of(fleet, certificate.role()).ifPresent(https -> show.accept(https.setting(), https.expiry()));
        return show;
    }
}
