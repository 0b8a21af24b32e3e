package org.tamberlane.system;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.Protobuf;

/** An exchange that bills late and reports losses in its requests, as docs/billing-windows.md describes it. */
class LateBillingTest {
    private static final long BID = 4_000_000;

    /** No horizon is shorter than the win window and 20 s. A win has 2 s more, and its bidder's stamp may lag by a permit. */
    private static final Duration PAST_THE_HORIZON = ofSeconds(2 + 20 + 2 + 2);

    private static final String BANNER = "\"banner\": {\"w\": 300, \"h\": 250}";

    private List<ClusterFile.Node> bidders;
    private AdminApi admin;

    @Test
    void eachBidIsHeldForItsOwnWindowOrUntilItsLoss(@TempDir Path dir) throws Exception {
        Path exchanges = Files.writeString(dir.resolve("exchanges.yaml"), """
                - {name: slow, billing_window: {banner: 2h, video: 7h}, bid_feedback: true}
                - {name: other, bid_feedback: true}
                """);
        var spec = TestCluster.spec()
                .regions(2)
                .rtt("0")
                .winWindow(ofSeconds(2))
                .horizon(ofSeconds(5))
                .exchanges(exchanges);
        try (TestCluster cluster = TestCluster.up("late-billing", spec)) {
            bidders = cluster.nodes().file().withRole("bidder");
            admin = Audit.adminApi(cluster.nodes().file());
            admin.client().write("POST", "/v1/campaigns", campaign("rich", "1000") + campaign("poor", "0.004"));

            JsonNode stated = Http.awaitBid(url(0, "default"), request("rich", BANNER + ", \"exp\": 3600", ""));
            assertThat(stated.get("exp").asInt()).isEqualTo(3600);
            assertThat(stated.has("ext")).isFalse();
            long shown = System.currentTimeMillis() + 500_000;
            assertThat(Http.awaitBid(url(0, "default"), request("rich", BANNER + ", \"dt\": " + shown, ""))
                            .get("exp")
                            .asInt())
                    .isBetween(400, 500);
            assertThat(Http.bid(url(0, "default"), request("rich", BANNER + ", \"exp\": 21601", "")))
                    .isEmpty();
            JsonNode prompt = Http.awaitBid(url(0, "default"), request("rich", BANNER, ""));
            long promptNanos = System.nanoTime();

            // The budget covers one bid, so a second shows that the loss gave the money back.
            JsonNode lost = Http.awaitBid(url(0, "slow"), request("poor", BANNER, ""));
            assertThat(lost.get("exp").asInt()).isEqualTo(7200);
            String token = lost.at("/ext/event_notification_token/payload").asText();
            String changed = (token.startsWith("A") ? "B" : "A") + token.substring(1);
            for (String entry : List.of(
                    feedback(token, "1"),
                    feedback(token, "83"),
                    feedback(token, "null"),
                    feedback(changed, "79"),
                    "7")) {
                assertThat(Http.bid(url(1, "slow"), request("nobody", BANNER, entry)))
                        .isEmpty();
            }
            assertThat(Http.bid(url(1, "other"), request("nobody", BANNER, feedback(token, "79"))))
                    .isEmpty();

            admin.patch("rich", "{\"status\": \"paused\"}");
            TestCluster.await(
                    "only long bids to be held",
                    ofSeconds(90),
                    () -> admin.spend("rich").held() == 2 * BID);
            assertThat(admin.spend("rich").heldLong()).isEqualTo(2 * BID);
            Thread.sleep(PAST_THE_HORIZON.minusNanos(System.nanoTime() - promptNanos));
            assertThat(Http.get(prompt.get("burl").asText().replace("${AUCTION_PRICE}", "4"))
                            .statusCode())
                    .isEqualTo(410);
            Http.win(stated, "3");
            assertThat(admin.spend("rich").charged()).isEqualTo(3_000_000);
            assertThat(admin.spend("rich").heldLong()).isEqualTo(BID);

            assertThat(Http.bid(url(0, "slow"), request("poor", BANNER, ""))).isEmpty();
            assertThat(admin.spend("poor").heldLong()).isEqualTo(BID);
            assertThat(new String(
                            admin.client().get("/v1/campaigns/poor/funnel").readAllBytes(), StandardCharsets.UTF_8))
                    .contains("$0.004 is for long billing windows")
                    .containsPattern("\"held_long\" *: *\"0.004\"");
            assertThat(Http.bid(url(1, "slow"), request("nobody", BANNER, feedback(token, "79"))))
                    .isEmpty();
            List<String> tokens = new ArrayList<>();
            TestCluster.await(
                    "a bid in protobuf",
                    ofSeconds(60),
                    () -> tokens.addAll(askInProtobuf(url(0, "slow"), request("poor", BANNER, ""))
                            .findValuesAsText("payload")));
            askInProtobuf(url(1, "slow"), request("nobody", BANNER, feedback(tokens.getFirst(), "79")));
            Http.win(Http.awaitBid(url(0, "slow"), request("poor", BANNER, "")), "4");
            assertThat(admin.spend("poor").charged()).isEqualTo(BID);
            assertThat(admin.spend("poor").writtenOff()).isZero();

            admin.patch("rich", "{\"status\": \"active\"}");
            String metrics = cluster.leader().url() + "/metrics";
            TestCluster.await("losses that wins follow to be doubted", ofSeconds(90), () -> {
                JsonNode bid = Http.awaitBid(url(0, "final-losses"), request("rich", BANNER, ""));
                Http.notice(bid.get("lurl").asText(), "102");
                Http.win(bid, "1");
                return Http.get(metrics)
                        .body()
                        .lines()
                        .anyMatch(line ->
                                line.matches("tamberlane_ledger_losses_doubted.exchange=\"final-losses\".* 1.0"));
            });
        }
    }

    private String url(int bidder, String exchange) {
        return bidders.get(bidder).bidUrls().get(exchange);
    }

    private static JsonNode askInProtobuf(String url, String json) throws Exception {
        Text body = new Text().add(json);
        Protobuf.encodeRequest(body, 0);
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .header("Content-Type", Protobuf.CONTENT_TYPE)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body.bytes(), 0, body.length()))
                    .build();
            byte[] answer = client.send(request, HttpResponse.BodyHandlers.ofByteArray())
                    .body();
            return Protobuf.decodeResponse(answer, 0, answer.length);
        }
    }

    private static String feedback(String token, String code) {
        return "{\"event_notification_token\": {\"payload\": \"%s\"}, \"creative_status_code\": %s}"
                .formatted(token, code);
    }

    private static String request(String site, String imp, String feedback) {
        return """
                {"id": "r", "tmax": 5000, "imp": [{"id": "1", %s}], "site": {"domain": "%s.example"},
                 "ext": {"bid_feedback": [%s]}}""".formatted(imp, site, feedback);
    }

    /** In a zone where it is about noon. */
    private static String campaign(String id, String budget) {
        return """
                {"id": "%s", "advertiser": "acme", "daily_budget": "%s", "bid_cpm": "4", "pacing": "asap", \
                "time_zone": "Etc/GMT%+d", "targeting": {"properties": ["%s.example"]}, \
                "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}
                """.formatted(id, budget, LocalTime.now(ZoneOffset.UTC).getHour() - 12, id);
    }
}
