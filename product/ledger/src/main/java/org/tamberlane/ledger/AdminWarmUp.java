package org.tamberlane.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.AdminToken;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.web.WebServer;

/**
 * Sends the admin API one malformed edit before its port opens. A node that is starting must refuse edits within half a
 * second, and loading the classes for the first can take longer.
 */
final class AdminWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(AdminWarmUp.class);
    private static final String LOOPBACK = "127.0.0.1";
    private static final int PATIENCE_MILLIS = 10_000;

    private AdminWarmUp() {}

    static void run(WebServer.Handler admin, List<AdminToken> tokens) {
        String token = tokens.stream()
                .max(Comparator.comparing(AdminToken::role))
                .map(strongest -> strongest.secret().text())
                .orElse("");
        String edit = "PATCH /v1/campaigns/warm-up HTTP/1.1\r\nAuthorization: Bearer " + token
                + "\r\nConnection: close\r\nContent-Length: 1\r\n\r\n{";
        try (var server = new WebServer(null, new ConnectionLimit(() -> 8))) {
            server.mount("/", admin);
            try (var socket = new Socket(LOOPBACK, server.listen(new Address(LOOPBACK, 0)))) {
                socket.setSoTimeout(PATIENCE_MILLIS);
                socket.getOutputStream().write(edit.getBytes(UTF_8));
                socket.getInputStream().readAllBytes();
            }
        } catch (IOException e) {
            LOG.warn("The admin API is not warmed up, so its first answer may be slow", e);
        }
    }
}
