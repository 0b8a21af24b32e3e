package org.tamberlane.system.faults;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.node.config.Role;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

class WrongDateTest {
    private static final Duration LIMIT = ofSeconds(60);
    private static final String REQUEST = """
            {"id": "r", "tmax": 1000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    @Test
    void onlyAnOperatorMovesTheDateAndNoWinIsDeleted(@TempDir Path machine) throws Exception {
        Path bootId =
                Files.writeString(machine.resolve("boot-id"), UUID.randomUUID().toString());
        Path offset = Files.writeString(machine.resolve("faketime"), "+0\n");
        var environment = Faketime.environment(
                Map.of("FAKETIME_TIMESTAMP_FILE", offset.toString(), "FAKETIME_CACHE_DURATION", "1"));
        var spec = TestCluster.spec()
                .regions(1)
                .ledgers(3)
                .rtt("0")
                .javaOptions(
                        Role.LEDGER,
                        "-XX:TieredStopAtLevel=1 -Dtamberlane.snapshot-every-bytes=2000 -Dtamberlane.boot-id-file="
                                + bootId);
        try (TestCluster cluster = TestCluster.up("wrong-date", spec)) {
            AdminApi admin = Audit.adminApi(cluster.nodes().file());
            Node ledger = cluster.nodes().file().withRole("ledger").getFirst();
            String bidUrl = cluster.nodes()
                    .file()
                    .withRole("bidder")
                    .getFirst()
                    .bidUrls()
                    .get("default");
            String ending = Instant.now().plus(Duration.ofDays(30)).toString();
            admin.client()
                    .write("POST", "/v1/campaigns", campaign("flight", "3", ", \"end_time\": \"" + ending + "\""));
            List<String> won = new ArrayList<>();
            win(bidUrl, won);
            admin.client().write("POST", "/v1/campaigns", campaign("always", "2", ""));
            String today = day(admin);

            // Every process restarts on a clock that is months ahead.
            Files.writeString(offset, "+300d\n");
            restartLedger(cluster, environment);
            cluster.nodes().awaitReady();
            TestCluster.await("the leap to show", LIMIT, () -> gauge(ledger, "clocks_ahead_seconds") > 1e7);
            JsonNode open = awaitFlight(bidUrl);
            assertThat(day(admin)).isEqualTo(today);

            // Every machine boots on it.
            Files.writeString(bootId, UUID.randomUUID().toString());
            restartLedger(cluster, environment);
            TestCluster.await("the wait", LIMIT, () -> page(ledger, "/readyz").contains("ledger confirm-time"));
            assertThat(gauge(ledger, "awaits_time")).isOne();
            assertThat(read(admin, "funnel").findValuesAsText("code")).contains("unconfirmed_time");
            Http.win(open, "1");
            won.add(open.get("id").asText());
            TestCluster.await(
                    "the bidding to stop",
                    LIMIT,
                    () -> Http.bid(bidUrl, REQUEST).isEmpty());
            assertThat(day(admin)).isEqualTo(today);

            cluster.succeed("ledger", "confirm-time");
            cluster.nodes().awaitReady();
            TestCluster.await("the wrong date", LIMIT, () -> !day(admin).equals(today));
            for (int second = 0; second < 6; second++) {
                Thread.sleep(ofSeconds(1));
                win(bidUrl, won);
            }

            Files.writeString(offset, "+0\n");
            TestCluster.await("the correction to show", LIMIT, () -> gauge(ledger, "clocks_ahead_seconds") < -1e7);
            assertThat(cluster.tamberlane("ledger", "confirm-time").text()).contains("add --back");
            assertThat(day(admin)).isNotEqualTo(today);
            cluster.succeed("ledger", "confirm-time", "--back");
            assertThat(day(admin)).isEqualTo(today);
            assertThat(read(admin, "spend").get("charged").asText()).isEqualTo("0.002");
            awaitFlight(bidUrl);
            List<String> logged = new ArrayList<>();
            admin.forEachWin(line -> logged.add(line.bidId()));
            assertThat(logged).containsExactlyElementsOf(won);
        }
    }

    private static void restartLedger(TestCluster cluster, Map<String, String> environment) {
        List<Node> ledgers = cluster.nodes().file().withRole("ledger");
        ledgers.forEach(node -> cluster.nodes().kill(node.name()));
        ledgers.forEach(node -> cluster.nodes().start(node.name(), environment));
    }

    private static JsonNode awaitFlight(String bidUrl) throws Exception {
        List<JsonNode> bids = new ArrayList<>();
        TestCluster.await("the flight to bid", LIMIT, () -> {
            Http.bid(bidUrl, REQUEST)
                    .filter(bid -> bid.get("cid").asText().equals("flight"))
                    .ifPresent(bids::add);
            return !bids.isEmpty();
        });
        return bids.getFirst();
    }

    /** Empty while the node does not listen. */
    private static String page(Node node, String path) throws InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                            HttpRequest.newBuilder(URI.create(node.url() + path))
                                    .build(),
                            BodyHandlers.ofString())
                    .body();
        } catch (IOException e) {
            return "";
        }
    }

    private static double gauge(Node node, String name) throws InterruptedException {
        return page(node, "/metrics")
                .lines()
                .filter(line -> line.startsWith("tamberlane_ledger_" + name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private static String day(AdminApi admin) throws IOException {
        return read(admin, "spend").get("day").asText();
    }

    private static void win(String bidUrl, List<String> won) throws Exception {
        JsonNode bid = Http.awaitBid(bidUrl, REQUEST);
        Http.win(bid, "1");
        won.add(bid.get("id").asText());
    }

    private static JsonNode read(AdminApi admin, String view) throws IOException {
        try (InputStream body = admin.client().get("/v1/campaigns/flight/" + view)) {
            return new ObjectMapper().readTree(body);
        }
    }

    /** In a zone where it is about noon. */
    private static String campaign(String id, String cpm, String more) {
        return """
                {"id": "%s", "advertiser": "acme", "daily_budget": "100", "pacing": "asap", "bid_cpm": "%s"%s, \
                "time_zone": "Etc/GMT%+d", "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], \
                "markup": "<p>ad</p>", "domain": "a.example"}]}
                """.formatted(id, cpm, more, LocalTime.now(ZoneOffset.UTC).getHour() - 12);
    }
}
