package org.tamberlane.system.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.json.Json;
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
