package org.tamberlane.system.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** An order's life on real processes and three shards. Every bid is for a dollar, and wins. */
class OrderFlowsTest {
    private static final String ORDER = "/v1/orders/spring";
    private static final List<String> CAMPAIGNS = List.of("a", "b", "c", "d", "e", "f");
    private static final Duration TIME_TO_TAKE_HOLD = Duration.ofSeconds(2);

    private TestCluster cluster;

    @Test
    void campaignsShareAnOrdersBudgetToTheLastDollar() throws Exception {
        try (var started = TestCluster.up(
                "order-flows", TestCluster.spec().regions(1).rtt("0").shards(3))) {
            cluster = started;
            for (String id : CAMPAIGNS) {
                call("PUT", "/v1/campaigns/" + id, """
                        {"advertiser": "acme", "daily_budget": "100", "bid_cpm": "1000", "pacing": "asap",
                         "targeting": {"properties": ["%s.example"]}, "creatives":
                         [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}
                        """.formatted(id));
            }
            winOnceEach();

            call("PUT", ORDER, "{\"advertiser\": \"acme\", \"total_budget\": \"20\"}");
            for (String id : CAMPAIGNS) {
                call("PATCH", "/v1/campaigns/" + id, "{\"order\": \"spring\"}");
            }
            Thread.sleep(TIME_TO_TAKE_HOLD);
            for (int left = 14; left > 0; left--) {
                win("a");
            }
            assertThatNoneBids();
            assertThat(call("GET", ORDER + "/spend", "").get("total_charged").asText())
                    .isEqualTo("20.00");
            assertThat(call("GET", "/v1/campaigns/b/funnel", "").findValuesAsText("code"))
                    .contains("order_total_budget_spent");
            assertThat(cluster.succeed("spend", "--from", "2020-01-01", "--group-by", "order"))
                    .contains("spring", " 20.00 ");

            call("PATCH", ORDER, "{\"total_budget\": \"500\"}");
            winOnceEach();
            call("PUT", "/v1/advertisers/acme", "{\"status\": \"paused\"}");
            Thread.sleep(TIME_TO_TAKE_HOLD);
            assertThatNoneBids();
        }
    }

    /** All of them match every request, so a bidder bids until the last has stopped. */
    @Test
    void aCutStopsTenThousandCampaignsInTime() throws Exception {
        try (var started = TestCluster.up("order-cut", TestCluster.spec().shards(2))) {
            cluster = started;
            call("PUT", ORDER, "{\"advertiser\": \"acme\", \"daily_budget\": \"100000\"}");
            AdminClient.of(cluster.nodes().file())
                    .write(
                            "POST",
                            "/v1/campaigns",
                            IntStream.range(0, 10_000).mapToObj("""
                    {"id": "c%d", "advertiser": "acme", "order": "spring", "daily_budget": "100", "bid_cpm": "2", "pacing": "asap", \
                    "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}
                    """::formatted).collect(Collectors.joining()));
            List<String> bidders = cluster.nodes().file().withRole("bidder").stream()
                    .map(node -> node.bidUrls().get("default"))
                    .toList();
            TestCluster.await("every campaign to have money at the bidders", Duration.ofMinutes(2), () -> {
                try (InputStream lines = AdminClient.of(cluster.nodes().file()).get("/v1/spend")) {
                    return !new String(lines.readAllBytes(), StandardCharsets.UTF_8).contains("\"held\":\"0.00\"");
                }
            });
            for (String bidder : bidders) {
                Http.awaitBid(bidder, request("any"));
            }

            var cut = new FutureTask<>(() -> call("PATCH", ORDER, "{\"daily_budget\": \"0\"}"));
            Instant sent = Instant.now();
            Thread.startVirtualThread(cut);
            Instant lastBid = sent;
            while (Instant.now().isBefore(sent.plusSeconds(7))) {
                for (String bidder : bidders) {
                    Instant asked = Instant.now();
                    lastBid = Http.bid(bidder, request("any")).isPresent() ? asked : lastBid;
                }
            }

            cut.get();
            System.out.println("The last bid of 10,000 campaigns came "
                    + Duration.between(sent, lastBid).toMillis() + " ms after their cut");
            assertThat(lastBid).isBefore(sent.plus(TIME_TO_TAKE_HOLD));
        }
    }

    private void winOnceEach() throws Exception {
        for (String id : CAMPAIGNS) {
            win(id);
        }
    }

    private void win(String campaign) throws Exception {
        Http.win(Http.awaitBid(bidUrl(), request(campaign)), "1000");
    }

    /** Asks for long enough that any free money would have been fetched. */
    private void assertThatNoneBids() throws Exception {
        for (int round = 0; round < 20; round++) {
            for (String id : CAMPAIGNS) {
                assertThat(Http.bid(bidUrl(), request(id))).as(id).isEmpty();
            }
            Thread.sleep(100);
        }
    }

    private static String request(String campaign) {
        return """
                {"id": "r", "tmax": 5000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}], "site": {"domain": "%s.example"}}
                """.formatted(campaign);
    }

    private JsonNode call(String method, String path, String body) throws Exception {
        var file = cluster.nodes().file();
        var response = Http.send(HttpRequest.newBuilder(
                        URI.create(file.withRole("ledger").getLast().adminUrl() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + file.adminToken()));
        assertThat(response.statusCode()).as(response.body()).isIn(200, 201);
        return Json.parse(response.body(), "");
    }

    private String bidUrl() {
        return cluster.nodes().file().withRole("bidder").getFirst().bidUrls().get("default");
    }
}
