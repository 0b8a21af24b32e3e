package org.tamberlane.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tamberlane.command.ClusterFile;

/** The calls that bring a cluster up. */
final class Probe {
    private static final int TIMEOUT_MILLIS = 2_000;

    /** It takes a commit in every shard. */
    private static final int CONFIRMATION_MILLIS = 60_000;

    private Probe() {}

    /** A drain outlasts a restart, and only a running cluster can end it. A bidder names it only if nothing else is wrong. */
    static Optional<String> whyNotUp(ClusterFile.Node node) {
        return whyNotReady(node).filter(reason -> !reason.equals("bids: its region is drained"));
    }

    static Optional<String> whyNotReady(ClusterFile.Node node) {
        try {
            HttpURLConnection http = open(node, "/readyz");
            boolean ready = http.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? http.getInputStream() : http.getErrorStream()) {
                String checks = body == null ? "" : new String(body.readAllBytes(), UTF_8);
                return ready
                        ? Optional.empty()
                        : Optional.of(checks.lines()
                                .filter(line -> !line.endsWith(": ready"))
                                .collect(Collectors.joining("; ")));
            }
        } catch (IOException e) {
            return Optional.of("not answering");
        }
    }

    /**
     * Does what {@code ledger confirm-time} does. Returns false if the ledger can't answer yet. A refusal is an answer:
     * an older build or format follows its clocks anyway, and readiness tells of any other cause.
     */
    static boolean confirmTime(ClusterFile.Node ledger, String adminToken, boolean mayGoBack) {
        try {
            HttpURLConnection http = open(ledger, "/v1/ledger/confirm-time?back=" + mayGoBack);
            http.setRequestMethod("POST");
            http.setReadTimeout(CONFIRMATION_MILLIS);
            http.setRequestProperty("Authorization", "Bearer " + adminToken);
            int status = http.getResponseCode();
            http.disconnect();
            return status != HttpURLConnection.HTTP_UNAVAILABLE;
        } catch (IOException e) {
            return false;
        }
    }

    private static HttpURLConnection open(ClusterFile.Node node, String path) throws IOException {
        var http = (HttpURLConnection) URI.create(node.url() + path).toURL().openConnection(Proxy.NO_PROXY);
        http.setConnectTimeout(TIMEOUT_MILLIS);
        http.setReadTimeout(TIMEOUT_MILLIS);
        return http;
    }
}
