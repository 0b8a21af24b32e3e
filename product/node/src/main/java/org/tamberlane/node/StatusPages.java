package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** {@code /healthz}, {@code /readyz} and {@code /metrics}. */
final class StatusPages {
    private static final String READY_PATH = "/readyz";

    private StatusPages() {}

    static void mount(HttpServer server, Readiness readiness, PrometheusRegistry metrics) {
        server.createContext("/healthz", exchange -> text(exchange, 200, "ok\n"));
        server.createContext(READY_PATH, exchange -> ready(exchange, readiness));
        server.createContext("/metrics", exchange -> {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            PrometheusTextFormatWriter.create().write(body, metrics.scrape());
            send(exchange, 200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
        });
    }

    private static void ready(HttpExchange exchange, Readiness readiness) throws IOException {
        String asked = exchange.getRequestURI()
                .getPath()
                .substring(READY_PATH.length())
                .replace("/", "");
        Collection<String> names = asked.isEmpty() ? readiness.names() : List.of(asked);
        if (!readiness.names().containsAll(names)) {
            text(exchange, 404, "the checks here are " + String.join(", ", readiness.names()) + "\n");
            return;
        }
        StringBuilder body = new StringBuilder();
        boolean ready = true;
        for (String name : names) {
            Optional<String> reason = readiness.whyNotReady(name);
            ready &= reason.isEmpty();
            body.append(name).append(": ").append(reason.orElse("ready")).append('\n');
        }
        text(exchange, ready ? 200 : 503, body.toString());
    }

    private static void text(HttpExchange exchange, int status, String body) throws IOException {
        send(exchange, status, "text/plain; charset=utf-8", body.getBytes(UTF_8));
    }

    private static void send(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        try (exchange) {
            boolean bodiless = body.length == 0 || exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(status, bodiless ? -1 : body.length);
            if (!bodiless) {
                exchange.getResponseBody().write(body);
            }
        }
    }
}
