package org.tamberlane.bidder.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.tamberlane.bidder.notice.NoticeOutcome;
import org.tamberlane.bidder.notice.NoticeUrls;
import org.tamberlane.bidder.settings.Settings;

/** The bidder's metrics. Labels come from enums and configured names, never from requests. */
public final class Meters {
    static final String PREFIX = "tamberlane_bidder_";

    private final RequestTotals requests;
    private final Counter notices;
    private final PrometheusRegistry registry;

    public Meters(PrometheusRegistry registry) {
        this.registry = registry;
        requests = new RequestTotals(registry);
        notices = Counter.builder()
                .name(PREFIX + "notices_total")
                .help("Win and loss notices, by their answer.")
                .labelNames("kind", "outcome")
                .withoutExemplars()
                .register(registry);
        for (String kind : List.of(NoticeUrls.WIN, NoticeUrls.LOSS)) {
            for (NoticeOutcome outcome : NoticeOutcome.values()) {
                notices.initLabelValues(kind, label(outcome));
            }
        }
    }

    /** For one thread to use. */
    public ExchangeMeters forExchange(String name) {
        return requests.addThread(name);
    }

    public void countNotice(String kind, NoticeOutcome outcome) {
        notices.labelValues(kind, label(outcome)).inc();
    }

    public void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(gauge -> gauge.call(value.getAsDouble()))
                .register(registry);
    }

    public void watchSigningKeys(Supplier<Settings> latest) {
        GaugeWithCallback.builder()
                .name(PREFIX + "signing_key")
                .help("1 for the key that signs, and 0 for each key that only verifies.")
                .labelNames("id")
                .callback(gauge -> {
                    Settings settings = latest.get();
                    for (String id : settings.signingSecretsById().keySet()) {
                        gauge.call(id.equals(settings.signingKeyId()) ? 1 : 0, id);
                    }
                })
                .register(registry);
    }

    static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
