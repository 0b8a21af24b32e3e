package org.tamberlane.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.tamberlane.node.web.WebRequest;
import org.tamberlane.node.web.WebServer;

/** {@code /healthz}, {@code /readyz} and {@code /metrics}. */
final class StatusPages {
    private static final String READY_PATH = "/readyz";
    private static final String WEIGHT = "X-Load-Balancing-Endpoint-Weight";
    private static final String ADVICE = "Tamberlane-Give-Up-Percent";
    private static final Pattern PERCENT = Pattern.compile("100|[0-9]{1,2}");

    private StatusPages() {}

    static void mount(WebServer server, Readiness readiness, PrometheusRegistry metrics) {
        server.mount("/healthz", request -> request.answerText(200, "ok\n"));
        server.mount(READY_PATH, request -> ready(request, readiness));
        var scrape = new SharedScrape(metrics);
        server.mount("/metrics", request -> {
            byte[] body = scrape.get();
            request.setAnswerHeader("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
            request.answer(200, body.length).write(body);
        });
    }

    private static void ready(WebRequest request, Readiness readiness) throws IOException {
        String asked = request.path().substring(READY_PATH.length()).replace("/", "");
        Collection<String> names = asked.isEmpty() ? readiness.names() : List.of(asked);
        if (!readiness.names().containsAll(names)) {
            request.answerText(404, "the checks here are " + String.join(", ", readiness.names()) + "\n");
            return;
        }
        Balanced node = readiness.balanced().orElse(null);
        if (node != null) {
            Optional<String> advice = request.header(ADVICE);
            if (!advice.map(PERCENT.asMatchPredicate()::test).orElse(true)) {
                request.answerText(400, ADVICE + " must be a whole number from 0 to 100\n");
                return;
            }
            advice.ifPresent(percent -> node.advise(request.clientAddress(), Integer.parseInt(percent) / 100.0));
            request.setAnswerHeader(WEIGHT, String.valueOf(node.weight()));
        }
        StringBuilder body = new StringBuilder();
        boolean ready = true;
        for (String name : names) {
            Optional<String> reason = readiness.whyNotReady(name);
            ready &= reason.isEmpty();
            body.append(name).append(": ").append(reason.orElse("ready")).append('\n');
        }
        request.answerText(ready ? 200 : 503, body.toString());
    }
}
