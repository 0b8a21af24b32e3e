package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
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
