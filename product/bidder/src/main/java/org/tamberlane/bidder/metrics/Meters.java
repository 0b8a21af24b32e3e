package org.tamberlane.bidder.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.spool.KeptShare;
import org.tamberlane.escrow.token.PixelNames;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.SigningKey;

/** The bidder's metrics. Labels come from enums and configured names, never from requests. */
public final class Meters {
    private static final String PREFIX = "tamberlane_bidder_";
    private static final String MALFORMED = "malformed";
    private static final String LOST = "lost";

    final Counter requests;
    final Counter bids;
    final Counter noBids;
    final LatencyHistogram latency;
    final Counter wins;
    private final Counter notices;
    private final Counter events;
    private final Counter kept;
    private final Counter syncs;
    private final List<CounterDataPoint> winOutcomes;
    private final List<CounterDataPoint> lossOutcomes;
    private final List<CounterDataPoint> feedbackOutcomes;
    private final List<CounterDataPoint> refusals;
    private final PrometheusRegistry registry;

    public Meters(PrometheusRegistry registry) {
        this.registry = registry;
        requests = counter("requests_total", "Bid requests, by their answer.", "exchange", "outcome");
        bids = counter("bids_total", "Bids sent. A response can hold several.", "exchange");
        noBids = counter("no_bids_total", "Requests answered with no bid.", "exchange", "reason");
        notices = counter("notices_total", "Win and loss notices, by their answer.", "kind", "outcome");
        wins = counter(
                "wins_total",
                "Win notices for our bids, with repeats, by whether they came in their window and had a readable price.",
                "exchange",
                "timing",
                "price");
        latency = new LatencyHistogram(
                PREFIX + "request_seconds",
                "From the earliest that a bid request can have reached the machine to its answer.");
        registry.register(latency);
        syncs = counter("syncs_total", "Browsers' calls of /sync, by what became of them.", "exchange", "outcome");
        events = counter(
                "events_total",
                "Clicks, conversions and pixels, with repeats, by what became of them.",
                "event",
                "outcome");
        for (String event : List.of(EventUrls.CLICK, EventUrls.CONVERSION, PixelNames.KIND)) {
            events.initLabelValues(event, label(NoticeOutcome.UNSAVED));
        }
        kept = counter(
                "kept_total",
                "Events and unverified wins that waited on disk, by what became of them.",
                "kind",
                "outcome");
        Stream.of(KeptShare.values()).forEach(share -> kept.initLabelValues(label(share), LOST));
        Counter refused = counter(
                "refused_requests_total", "Requests that were refused before any exchange was known.", "reason");
        refusals = Stream.of(Misdirection.values())
                .map(reason -> refused.labelValues(label(reason)))
                .toList();
        winOutcomes = outcomesOf(NoticeUrls.WIN);
        lossOutcomes = outcomesOf(NoticeUrls.LOSS);
        Counter feedback = counter(
                "feedback_losses_total", "Final losses that came in bid requests, by what became of them.", "outcome");
        feedbackOutcomes = Stream.of(NoticeOutcome.values())
                .map(outcome -> feedback.labelValues(label(outcome)))
                .toList();
    }

    private List<CounterDataPoint> outcomesOf(String kind) {
        notices.initLabelValues(kind, MALFORMED);
        return Stream.of(NoticeOutcome.values())
                .map(outcome -> notices.labelValues(kind, label(outcome)))
                .toList();
    }

    public ExchangeMeters forExchange(String name) {
        return new ExchangeMeters(this, name);
    }

    public void countNotice(String kind, NoticeOutcome outcome) {
        (kind.equals(NoticeUrls.WIN) ? winOutcomes : lossOutcomes)
                .get(outcome.ordinal())
                .inc();
    }

    public void countEvent(String event, NoticeOutcome outcome) {
        events.labelValues(event, label(outcome)).inc();
    }

    public void countKept(KeptShare share, NoticeOutcome outcome) {
        kept.labelValues(label(share), label(outcome)).inc();
    }

    public void countLostKept(KeptShare share, int count) {
        kept.labelValues(label(share), LOST).inc(count);
    }

    public void countSync(String exchange, boolean isAllowed) {
        syncs.labelValues(exchange, isAllowed ? "redirected" : "opted_out").inc();
    }

    public void countOptedOutPixel() {
        events.labelValues(PixelNames.KIND, "opted_out").inc();
    }

    public void countMalformedConversion() {
        events.labelValues(EventUrls.CONVERSION, MALFORMED).inc();
    }

    public void countRefusal(Misdirection reason) {
        refusals.get(reason.ordinal()).inc();
    }

    public void countFeedback(NoticeOutcome outcome) {
        feedbackOutcomes.get(outcome.ordinal()).inc();
    }

    public void countMalformedNotice(String kind) {
        notices.labelValues(kind, MALFORMED).inc();
    }

    public void count(String name, String help, DoubleSupplier total) {
        CounterWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(call -> call.call(total.getAsDouble()))
                .register(registry);
    }

    public void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(gauge -> gauge.call(value.getAsDouble()))
                .register(registry);
    }

    public void flagByShard(String name, String help, int shards, IntPredicate isSet) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames("shard")
                .callback(gauge -> {
                    for (int shard = 0; shard < shards; shard++) {
                        gauge.call(isSet.test(shard) ? 1 : 0, String.valueOf(shard));
                    }
                })
                .register(registry);
    }

    public void watchSigningKeys(Supplier<Settings> latest) {
        GaugeWithCallback.builder()
                .name(PREFIX + "signing_key")
                .help("1 for the key that signs, and 0 for each other that the ledger has pinned to the same value.")
                .labelNames("id")
                .callback(gauge -> {
                    Settings settings = latest.get();
                    for (String id : settings.agreedKeyIds()) {
                        gauge.call(id.equals(settings.signingKeyId()) ? 1 : 0, id);
                    }
                })
                .register(registry);
    }

    public void watchExchanges(Supplier<List<ExchangeConfig>> latest) {
        GaugeWithCallback.builder()
                .name(PREFIX + "expects_prices")
                .help("0 for an exchange whose wins usually come without a price.")
                .labelNames("exchange")
                .callback(gauge -> latest.get().forEach(each -> gauge.call(each.expectsPrices() ? 1 : 0, each.name())))
                .register(registry);
    }

    public void watchFingerprints(Supplier<List<SigningKey>> latest) {
        GaugeWithCallback.builder()
                .name(PREFIX + "key_fingerprint")
                .help("1 for each signing key. Every bidder must have the same fingerprint for an id.")
                .labelNames("id", "fingerprint")
                .callback(gauge ->
                        latest.get().forEach(key -> gauge.call(1, String.valueOf(key.id()), key.fingerprint())))
                .register(registry);
    }

    static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }
}
