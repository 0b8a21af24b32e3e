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

/** Asks a node whether it is ready. */
final class Probe {
    private static final int TIMEOUT_MILLIS = 2_000;

    private Probe() {}

    static Optional<String> whyNotReady(ClusterFile.Node node) {
        try {
            HttpURLConnection http = (HttpURLConnection)
                    URI.create(node.url() + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            http.setConnectTimeout(TIMEOUT_MILLIS);
            http.setReadTimeout(TIMEOUT_MILLIS);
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
}
