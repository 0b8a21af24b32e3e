package org.tamberlane.system.users;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** An advertiser's and an exchange's calls to one cluster. Each campaign bids only on the site that its test names. */
record Shop(TestCluster cluster) {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    /** From a win's 204 until it counts everywhere. */
    static final Duration PROMISE = Duration.ofSeconds(2);

    /** A cheap campaign that asks nothing of users, and so bids whenever the others don't. */
    static final String PLAIN = "plain";

    HttpResponse<String> call(String method, String path, String body) throws Exception {
        ClusterFile file = cluster.nodes().file();
        return Http.send(HttpRequest.newBuilder(
                        URI.create(file.withRole("ledger").getFirst().adminUrl() + path))
                .header("Authorization", "Bearer " + file.adminToken())
                .header("Content-Type", path.contains("/members") ? "text/plain" : "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body)));
    }

    JsonNode succeed(String method, String path, String body) throws Exception {
        HttpResponse<String> answer = call(method, path, body.replace('\'', '"'));
        assertThat(answer.statusCode()).as(answer.body()).isIn(200, 201);
        return Json.parse(answer.body(), "");
    }

    void putPlain() throws Exception {
        put(PLAIN, 1, "'targeting': {}");
    }

    void put(String id, int cpm, String fields) throws Exception {
        succeed("PUT", "/v1/campaigns/" + id, """
                {'advertiser': 'of-%s', 'daily_budget': '100000', 'bid_cpm': '%d', 'pacing': 'asap', %s,
                 'creatives': [{'id': 'ad', 'type': 'banner', 'sizes': ['300x250'], 'domain': 'shop.example', 'markup': '<b>ad</b>'}]}
                """.formatted(id.split("-", -1)[0], cpm, fields));
    }

    void putCapped(String id, int impressions, String per) throws Exception {
        put(
                id,
                5,
                "'targeting': {'properties': ['%s.example']}, 'frequency_caps': [{'impressions': %d, 'per': '%s'}]"
                        .formatted(id, impressions, per));
    }

    void upload(String audience, String ids) throws Exception {
        succeed("PUT", "/v1/audiences/" + audience + "/members", ids);
        awaitReady(audience);
    }

    void awaitReady(String audience) throws Exception {
        TestCluster.await(
                audience + " to be ready",
                PATIENCE,
                () -> succeed("GET", "/v1/audiences/" + audience, "")
                        .get("ready")
                        .asBoolean());
    }

    Optional<JsonNode> bid(int region, String site, String user) throws Exception {
        String url = Objects.requireNonNull(
                        cluster.nodes().file().withRole("bidder").get(region).bidUrls())
                .get("default");
        return Http.bid(Objects.requireNonNull(url), """
                {"id": "r", "tmax": 2000, "site": {"domain": "%s.example"}, "device": {"ifa": "%s"},
                 "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""".formatted(site, user));
    }

    JsonNode awaitBid(String campaign, int region, String site, String user) throws Exception {
        List<JsonNode> bids = new ArrayList<>();
        TestCluster.await(
                campaign + " to bid for " + user,
                PATIENCE,
                () -> bid(region, site, user)
                        .filter(bid -> bid.get("cid").asText().equals(campaign))
                        .map(bids::add)
                        .orElse(false));
        return bids.getFirst();
    }

    void win(String campaign, int region, String user) throws Exception {
        Http.win(awaitBid(campaign, region, campaign, user), "1");
    }

    /** The plain campaign bids, ten times, and no other does. */
    void assertRefused(int region, String site, String user) throws Exception {
        long limitNanos = System.nanoTime() + PATIENCE.toNanos();
        for (int bids = 0; bids < 10; ) {
            assertThat(System.nanoTime() - limitNanos)
                    .as("the plain campaign bids")
                    .isNegative();
            Optional<JsonNode> bid = bid(region, site, user);
            if (bid.isPresent()) {
                assertThat(bid.get().get("cid").asText())
                        .as("the bid for %s on %s", user, site)
                        .isEqualTo(PLAIN);
                bids++;
            }
        }
    }

    /** The campaign comes to bid for one user, and neither before that nor after it for another. */
    void assertTellsApart(String campaign, int region, String wanted, String refused) throws Exception {
        TestCluster.await(campaign + " to bid for " + wanted, PATIENCE, () -> {
            assertRefused(region, campaign, refused);
            return bid(region, campaign, wanted)
                    .filter(bid -> bid.get("cid").asText().equals(campaign))
                    .isPresent();
        });
        assertRefused(region, campaign, refused);
    }

    void awaitStage(String campaign, String user, String stage) throws Exception {
        TestCluster.await("the funnel to show " + stage, PATIENCE, () -> {
            var _ = bid(0, campaign, user);
            return succeed("GET", "/v1/campaigns/" + campaign + "/funnel", "")
                            .findValue(stage)
                            .asLong()
                    > 0;
        });
    }
}
