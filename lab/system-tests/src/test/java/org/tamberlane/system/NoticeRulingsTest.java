package org.tamberlane.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.Json;

/** The notices that the exchange's workloads never send, one by one, against what docs/guarantees.md says of them. */
class NoticeRulingsTest {
    private static final long BID = 4_000_000;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private ClusterFile file;

    @Test
    void eachUnusualNoticeIsChargedOrWrittenOffAsPromised() throws Exception {
        var spec =
                TestCluster.spec().regions(2).rtt("0").winWindow(ofSeconds(5)).horizon(ofSeconds(45));
        try (TestCluster cluster = TestCluster.up("notice-rulings", spec)) {
            file = cluster.nodes().file();
            AdminApi admin = Audit.adminApi(file);
            admin.client().write("POST", "/v1/campaigns", campaign("rich", "1000") + campaign("poor", "0.004"));

            JsonNode aboveBid = bid("rich");
            assertThat(win(aboveBid, "10")).isEqualTo(204);
            JsonNode noPrice = bid("rich");
            assertThat(win(noPrice, "")).isEqualTo(204);
            JsonNode auditedThenWon = bid("rich");
            assertThat(win(auditedThenWon, "AUDIT")).isEqualTo(204);
            assertThat(win(auditedThenWon, "1")).isEqualTo(204);
            assertThat(win(auditedThenWon, "3")).isEqualTo(204);

            JsonNode firstPriceZero = bid("rich", "\"at\": 1,");
            assertThat(win(firstPriceZero, "0")).isEqualTo(204);
            JsonNode zeroAtFirst = bid("rich");
            assertThat(win(zeroAtFirst, "0")).isEqualTo(204);
            assertThat(win(zeroAtFirst, "3")).isEqualTo(204);
            JsonNode fewerViewers = bid("rich", "\"dooh\": {\"impmultiply\": 40},");
            assertThat(winTimes(fewerViewers, "30")).isEqualTo(204);
            JsonNode countedLater = bid("rich", "\"dooh\": {\"impmultiply\": 40},");
            for (String multiplier : List.of("", "10", "20")) {
                assertThat(winTimes(countedLater, multiplier)).isEqualTo(204);
            }

            // The budget covers one bid, so a second shows that the loss gave the money back.
            JsonNode lostThenWon = bid("poor");
            assertThat(send(lostThenWon.get("lurl").asText().replace("${AUCTION_LOSS}", "102")))
                    .isEqualTo(204);
            JsonNode successor = bid("poor");
            assertThat(win(successor, "4")).isEqualTo(204);
            assertThat(win(lostThenWon, "4")).isEqualTo(204);

            JsonNode late = bid("rich");
            JsonNode pastHorizon = bid("rich");
            Thread.sleep(ofSeconds(32));
            assertThat(win(late, "2")).isEqualTo(204);
            assertThat(win(late, "2")).isEqualTo(204);
            assertThat(win(aboveBid, "10")).isEqualTo(204);
            Thread.sleep(ofSeconds(28));
            assertThat(win(pastHorizon, "2")).isEqualTo(410);
            assertThat(win(aboveBid, "10")).isEqualTo(204);

            List<WinLine> log = new ArrayList<>();
            admin.forEachWin(log::add);
            assertThat(log)
                    .extracting(WinLine::bidId, WinLine::charged, WinLine::writtenOff)
                    .containsExactlyInAnyOrder(
                            tuple(id(aboveBid), BID, 6_000_000L),
                            tuple(id(noPrice), BID, 0L),
                            tuple(id(auditedThenWon), 1_000_000L, 0L),
                            tuple(id(firstPriceZero), 0L, 0L),
                            tuple(id(zeroAtFirst), 0L, 0L),
                            tuple(id(zeroAtFirst), 3_000_000L, 0L),
                            tuple(id(fewerViewers), 30 * BID, 0L),
                            tuple(id(countedLater), 40 * BID, 0L),
                            tuple(id(countedLater), -30 * BID, 0L),
                            tuple(id(successor), BID, 0L),
                            tuple(id(lostThenWon), 0L, BID),
                            tuple(id(late), 2_000_000L, 0L));
            assertThat(winsCounted("timing=\"late\"")).isEqualTo(5);
            assertThat(winsCounted("price=\"missing\"")).isEqualTo(3);
        }
    }

    private double winsCounted(String label) throws Exception {
        double wins = 0;
        for (ClusterFile.Node bidder : file.withRole("bidder")) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(bidder.url() + "/metrics"))
                    .build();
            wins += http.send(request, HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .filter(line -> line.startsWith("tamberlane_bidder_wins_total{") && line.contains(label))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
        return wins;
    }

    @Test
    void spooledWinsOutliveTheHorizonAPriceCorrectsAWinAndTheWindowCanChange() throws Exception {
        var spec = TestCluster.spec().rtt("0").winWindow(ofSeconds(4)).horizon(ofSeconds(10));
        try (TestCluster cluster = TestCluster.up("notice-spool", spec)) {
            file = cluster.nodes().file();
            AdminApi admin = Audit.adminApi(file);
            admin.client().write("POST", "/v1/campaigns", campaign("rich", "1000"));
            awaitBiddersAtTheirOwnBrokers();
            JsonNode corrected = bid("rich");
            assertThat(win(corrected, "%24%7BAUCTION_PRICE%7D")).isEqualTo(204);
            assertThat(win(corrected, "0.50")).isEqualTo(204);
            assertThat(win(corrected, "0.25")).isEqualTo(204);
            JsonNode committed = bid("rich");
            assertThat(win(committed, "1")).isEqualTo(204);
            JsonNode onlySpooled = bid("rich");
            assertThat(onlySpooled.get("exp").asInt()).isEqualTo(2);

            cluster.succeed(
                    "cluster", "partition", file.withRole("bidder").getLast().region());
            assertThat(win(committed, "1")).isEqualTo(503);
            assertThat(win(onlySpooled, "2")).isEqualTo(503);
            assertThat(win(onlySpooled, "2")).isEqualTo(503);
            Thread.sleep(ofSeconds(25));
            assertThat(send(
                            onlySpooled.get("burl").asText(),
                            file.withRole("bidder").getFirst()))
                    .isEqualTo(410);
            cluster.succeed("cluster", "heal");
            URI metrics = URI.create(file.withRole("bidder").getLast().url() + "/metrics");
            TestCluster.await(
                    "an empty spool",
                    ofSeconds(30),
                    () -> http.send(HttpRequest.newBuilder(metrics).build(), HttpResponse.BodyHandlers.ofString())
                            .body()
                            .contains("tamberlane_bidder_spool_bytes 0"));

            List<WinLine> log = new ArrayList<>();
            admin.forEachWin(log::add);
            assertThat(log)
                    .extracting(WinLine::bidId, WinLine::charged, WinLine::flags)
                    .containsExactly(
                            tuple(id(corrected), BID, List.of("unpriced")),
                            tuple(id(corrected), 500_000 - BID, List.of("correction")),
                            tuple(id(committed), 1_000_000L, List.of()),
                            tuple(id(onlySpooled), 2_000_000L, List.of("late")));
            assertThat(admin.spend("rich").charged()).isEqualTo(3_500_000);
            assertThat(admin.client().get("/v1/wins?format=csv"))
                    .asString(UTF_8)
                    .contains(",-0.0035,-0.0035,0.00,correction,");

            Path fleet = cluster.nodes().dir().resolve("fleet.yaml");
            Files.writeString(
                    fleet,
                    Files.readString(fleet)
                            .replaceAll("win_window:.*", "win_window: 1800s")
                            .replaceAll("horizon:.*", "horizon: 1h"));
            TestCluster.await(
                    "the new window",
                    ofSeconds(20),
                    () -> bid("rich").get("exp").asInt() == 1_740);
        }
    }

    /** A bidder starts at any broker. Were that the one to be cut off, its silence would keep the bid's money. */
    private void awaitBiddersAtTheirOwnBrokers() throws Exception {
        TestCluster.await("each broker to keep one bidder for longer than a move back takes", ofSeconds(60), () -> {
            for (int second = 0; second < 4; second++) {
                Thread.sleep(ofSeconds(1));
                for (ClusterFile.Node broker : file.withRole("broker")) {
                    if (Metrics.sum(broker, "tamberlane_broker_bidder_leases") != 1) {
                        return false;
                    }
                }
            }
            return true;
        });
    }

    private static String campaign(String id, String budget) {
        return """
                {"id": "%s", "advertiser": "a", "daily_budget": "%s", "bid_cpm": "4", "pacing": "asap", \
                "targeting": {"properties": ["%s.example"]}, "creatives": [{"id": "c", "type": "banner", \
                "sizes": ["300x250"], "markup": "<p>ad</p>", "domain": "a.example"}]}
                """.formatted(id, budget, id);
    }

    private JsonNode bid(String campaign) throws Exception {
        return bid(campaign, "");
    }

    /** Asks the first bidder until it has money for the campaign. */
    private JsonNode bid(String campaign, String moreFields) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(file.withRole("bidder").getFirst().bidUrls().get("final-losses")))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("""
                        {"id": "r", "tmax": 1000, "site": {"domain": "%s.example"}, %s
                         "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}
                        """.formatted(campaign, moreFields)))
                .build();
        List<JsonNode> bids = new ArrayList<>();
        TestCluster.await("a bid from " + campaign, ofSeconds(20), () -> {
            HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
            return answer.statusCode() == 200
                    && bids.add(Json.MAPPER.readTree(answer.body()).at("/seatbid/0/bid/0"));
        });
        return bids.getFirst();
    }

    private int win(JsonNode bid, String price) throws Exception {
        return send(bid.get("burl").asText().replace("${AUCTION_PRICE}", price));
    }

    /** Sends a notice to the other region than the one that bid. */
    private int send(String url) throws Exception {
        return send(url, file.withRole("bidder").getLast());
    }

    private int send(String url, ClusterFile.Node bidder) throws Exception {
        URI notice = URI.create(url.replaceAll("\\$\\{[A-Z_]+}", ""));
        URI elsewhere =
                URI.create(bidder.bidUrls().get("default")).resolve(notice.getRawPath() + "?" + notice.getRawQuery());
        return http.send(HttpRequest.newBuilder(elsewhere).build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private static String id(JsonNode bid) {
        return bid.get("id").asText();
    }

    private int winTimes(JsonNode bid, String multiplier) throws Exception {
        return send(
                bid.get("burl").asText().replace("${AUCTION_PRICE}", "4").replace("${AUCTION_MULTIPLIER}", multiplier));
    }
}
