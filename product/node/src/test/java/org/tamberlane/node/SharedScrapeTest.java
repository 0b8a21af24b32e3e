package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedScrapeTest {
    @Test
    void aPageIsTheLibrarysTextThoughWrittenOneNameAtATime() throws Exception {
        var metrics = new PrometheusRegistry();
        for (int i = 0; i < 40; i++) {
            String help = "What this one counts, in a sentence of about the usual length for a metric's help.";
            Counter.builder()
                    .name("counter_" + i)
                    .help(help)
                    .labelNames("kind")
                    .register(metrics)
                    .labelValues("a\"b")
                    .inc(i);
            Gauge.builder().name("gauge_" + i).help(help).register(metrics).set(i);
        }
        Histogram.builder().name("seconds").classicOnly().register(metrics).observe(0.1);
        Counter.builder().name("unused").labelNames("kind").register(metrics);
        var whole = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(whole, metrics.scrape());
        var shared = new SharedScrape(metrics);
        assertThat(new String(shared.get(), UTF_8)).isEqualTo(whole.toString(UTF_8));
    }

    @Test
    void aCrowdSharesOneScrapeThatBeginsAfterItHasAsked() throws Exception {
        var scrapes = new AtomicInteger();
        var mayEnd = new CompletableFuture<Boolean>();
        var metrics = new PrometheusRegistry();
        GaugeWithCallback.builder()
                .name("scrape")
                .callback(gauge -> {
                    gauge.call(scrapes.incrementAndGet());
                    mayEnd.join();
                })
                .register(metrics);
        var shared = new SharedScrape(metrics);
        List<FutureTask<String>> answers = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            answers.add(new FutureTask<>(() -> new String(shared.get(), UTF_8)));
            Thread caller = Thread.ofPlatform().start(answers.getLast());
            while (scrapes.get() == 0 || caller.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
        }
        mayEnd.complete(true);

        assertThat(answers.removeFirst().get()).contains("scrape 1.0");
        for (FutureTask<String> answer : answers) {
            assertThat(answer.get()).contains("scrape 2.0");
        }
    }
}
