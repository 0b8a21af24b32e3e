package org.tamberlane.system.supply;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

class CurrenciesTest {
    private static final String REQUEST = """
            {"id": "by-hand", "tmax": 5000, "at": 1, "imp": [{"id": "1", "banner": {"w": 7, "h": 7}}]}""";

    private AdminClient admin;

    @Test
    void winsInEurosAreExactInBothCurrenciesWhileTheRateMoves(@TempDir Path dir) throws Exception {
        Path exchanges = Files.writeString(dir.resolve("exchanges.yaml"), "[{name: default, currency: EUR}]");
        try (TestCluster cluster = TestCluster.up(
                "currencies", TestCluster.spec().regions(2).rtt("0").shards(2).exchanges(exchanges))) {
            admin = AdminClient.of(cluster.nodes().file());
            String url = cluster.nodes()
                    .file()
                    .withRole("bidder")
                    .getLast()
                    .bidUrls()
                    .get("default");
            setRates("{\"EUR\": \"1.08\"}");
            String record = dir.resolve("record").toString();
            var play = new FutureTask<>(() -> cluster.succeed(
                    "exchange",
                    "--rate",
                    "300",
                    "--duration",
                    "15s",
                    "--campaigns",
                    "200",
                    "--rates",
                    "EUR=1.08,EUR=1.1234567",
                    "--record",
                    record));
            Thread.ofVirtual().start(play);
            for (int turn = 0; !play.isDone(); turn++) {
                setRates("{\"EUR\": " + (turn % 2 == 0 ? "1.1234567" : "1.08") + "}");
                Thread.sleep(1_500);
            }
            String played = play.get();
            assertThat(cluster.succeed("audit", "--record", record))
                    .as(played)
                    .containsPattern("Each win charged once +held");
            assertThat(wins("exchange=default"))
                    .isNotEmpty()
                    .allMatch(win -> win.get("exchange_currency").asText().equals("EUR"));

            admin.write("POST", "/v1/campaigns", """
                    {"id": "tiny", "advertiser": "a", "daily_budget": "9", "bid_cpm": "2.16", "pacing": "asap", \
                    "creatives": [{"id": "c", "type": "banner", "sizes": ["7x7"], "markup": "ad", "domain": "a.example"}]}
                    """);
            setRates("{\"EUR\": \"1.08\"}");
            TestCluster.await(
                    "the rate",
                    Duration.ofMinutes(1),
                    () -> Http.awaitBid(url, REQUEST).get("price").asText().equals("2"));
            List<JsonNode> bids =
                    List.of(Http.awaitBid(url, REQUEST), Http.awaitBid(url, REQUEST), Http.awaitBid(url, REQUEST));

            setRates("{}");
            TestCluster.await(
                    "bids to stop",
                    Duration.ofMinutes(1),
                    () -> Http.bid(url, REQUEST).isEmpty());
            Http.win(bids.get(0), "1.5");
            Http.win(bids.get(1), "3");
            Http.win(bids.get(2), "");
            Http.win(bids.get(2), "0.000001");
            assertThat(wins("campaign=tiny"))
                    .map(win -> Stream.of("exchange_cost", "exchange_currency", "charged", "written_off")
                            .map(name -> win.get(name).asText())
                            .collect(Collectors.joining(" ")))
                    .containsExactly(
                            "0.0015 EUR 0.00162 0.00",
                            "0.003 EUR 0.00216 0.00108",
                            "0.002 EUR 0.00216 0.00",
                            "-0.001999999 EUR -0.002159998 0.00");
        }
    }

    private void setRates(String rates) throws IOException {
        var request = HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString("{\"rates\": " + rates + "}"));
        admin.sendAnywhere(request, rates.equals("{}") ? "/v1/rates?force=true" : "/v1/rates")
                .close();
    }

    private List<JsonNode> wins(String query) throws IOException {
        try (InputStream lines = admin.get("/v1/wins?" + query)) {
            return Json.MAPPER
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(lines)
                    .readAll();
        }
    }
}
