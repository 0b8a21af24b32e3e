package org.tamberlane.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.AdminApi;
import org.tamberlane.admin.fleet.Replicas;
import org.tamberlane.ledger.shard.ScratchShard;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.AdminToken;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.web.WebServer;

/** A node must refuse an edit within half a second, and loading the classes for its first can take longer. */
final class AdminWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminWarmUp.class);
    private static final String LOOPBACK = "127.0.0.1";
    private static final int PATIENCE_MILLIS = 10_000;
    private static final String CAMPAIGN = "/v1/campaigns/warm-up";
    private static final String ORDER = "/v1/orders/warm-up";

    private final WebServer server = new WebServer(null, new ConnectionLimit(() -> 8));
    private final int port;
    private final String token;

    private AdminWarmUp(AdminApi admin, FleetConfig fleet) {
        token = fleet.adminTokens().stream()
                .filter(each -> each.advertisers().isEmpty())
                .max(Comparator.comparing(AdminToken::role))
                .map(strongest -> strongest.secret().text())
                .orElse("");
        server.mount("/", admin);
        port = server.listen(new Address(LOOPBACK, 0));
    }

    /** Sends one malformed edit, as far as which a starting node takes any. The rest is rehearsed while the node starts. */
    static void run(AdminApi admin, FleetConfig fleet, Replicas replicas) {
        try (var warmUp = new AdminWarmUp(admin, fleet)) {
            warmUp.send("PATCH", CAMPAIGN, "{");
        }
        Thread.ofPlatform().name("admin-warm-up").daemon().start(() -> rehearse(fleet, replicas));
    }

    /** Commits edits to scratch books, and then has one refused. Returns the first line of each answer. */
    static List<String> rehearse(FleetConfig fleet, Replicas replicas) {
        var shard = new ScratchShard();
        List<String> statuses = new ArrayList<>();
        try (var warmUp = new AdminWarmUp(new AdminApi(List.of(shard), () -> fleet, replicas), fleet)) {
            statuses.add(warmUp.send("PUT", CAMPAIGN, """
                    {"advertiser": "a", "daily_budget": 9, "bid_cpm": 2, "creatives":
                     [{"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "ad", "domain": "a.example"}]}"""));
            statuses.add(warmUp.send("PUT", ORDER, "{\"advertiser\": \"a\"}"));
            statuses.add(warmUp.send("PATCH", ORDER, "{\"status\": \"paused\"}"));
            statuses.add(warmUp.send("PATCH", CAMPAIGN, "{\"bid_cpm\": \"1.5\"}"));
            statuses.add(warmUp.send("PATCH", CAMPAIGN, "{\"daily_budget\": \"5\", \"total_budget\": 5}"));
            shard.loseMajority();
            statuses.add(warmUp.send("PATCH", CAMPAIGN, "{\"status\": \"paused\"}"));
        }
        return statuses;
    }

    @Override
    public void close() {
        server.close();
    }

    private String send(String method, String path, String body) {
        String request = "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nIdempotency-Key: warm-up\r\n"
                        .formatted(method, path, token)
                + "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        try (var socket = new Socket(LOOPBACK, port)) {
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .findFirst()
                    .orElse("");
        } catch (IOException e) {
            LOG.warn("The admin API is not warmed up, so its first answer may be slow", e);
            return "";
        }
    }
}
