package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;

/** The answer to one request. */
public final class Reply {
    private static final long MAX_DISCARDED_BYTES = 256L << 20;

    private final HttpExchange exchange;
    private boolean started;

    Reply(HttpExchange exchange) {
        this.exchange = exchange;
        header("X-Content-Type-Options", "nosniff");
        header(
                "Content-Security-Policy",
                "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");
        header("Cache-Control", "no-store");
    }

    public void header(String name, String value) {
        exchange.getResponseHeaders().set(name, value);
    }

    public void json(int status, JsonNode body) throws IOException {
        send(status, "application/json", line(body));
    }

    public void send(int status, String contentType, byte[] body) throws IOException {
        boolean bodiless = body.length == 0 || exchange.getRequestMethod().equals("HEAD");
        OutputStream out = start(status, contentType, bodiless ? -1 : body.length);
        if (!bodiless) {
            out.write(body);
            out.flush();
        }
    }

    /** Starts a 200 of unknown length. Leave the stream open: closing it tells the client that the answer is whole. */
    public OutputStream stream(String contentType) throws IOException {
        return start(200, contentType, 0);
    }

    /** JSON and a line end. */
    public static byte[] line(JsonNode json) {
        return (json + "\n").getBytes(UTF_8);
    }

    boolean started() {
        return started;
    }

    void refuse(Problem problem) throws IOException {
        if (problem.status() == Problem.Status.UNAVAILABLE) {
            header("Retry-After", "1");
        }
        send(problem.status().code(), "application/problem+json", line(problem.json()));
        if (!exchange.getRequestMethod().equals("HEAD")) {
            discardRequest();
        }
    }

    /** Many clients read no answer until they have sent everything, and closing on them would lose it. */
    private void discardRequest() throws IOException {
        byte[] scrap = new byte[8192];
        long discarded = 0;
        for (int count = 0; count >= 0 && discarded < MAX_DISCARDED_BYTES; discarded += count) {
            count = exchange.getRequestBody().read(scrap);
        }
    }

    private OutputStream start(int status, String contentType, long length) throws IOException {
        started = true;
        header("Content-Type", contentType);
        exchange.sendResponseHeaders(status, length);
        return exchange.getResponseBody();
    }
}
