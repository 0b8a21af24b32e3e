package org.tamberlane.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.Json;

class PricesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final String REQUEST = """
            {"id": "by-hand", "tmax": 5000, "at": 1, "imp": [{"id": "1", "banner": {"w": 7, "h": 7}}],
             "site": {"domain": "s7.example"}, "device": {"geo": {"country": "DEU"}}}""";

    @TempDir
    private Path dir;

    private TestCluster cluster;

    @Test
    void factorsAndThePacerSetThePriceAndABackupKeepsThem() throws Exception {
        try (TestCluster started = TestCluster.up(
                "prices", TestCluster.spec().regions(1).rtt("0").shards(2).winWindow(Duration.ofSeconds(5)))) {
            cluster = started;
            assertThat(cluster.tamberlane("models", "import", "m", file("country,factor\nDEU,2"))
                            .text())
                    .contains("row 2, column factor");
            cluster.succeed("models", "import", "m", file("country,factor\nUSA,0.8"), "--default", "0.5");
            cluster.succeed("campaigns", "import", file("""
                    {"id": "c", "advertiser": "a", "daily_budget": "400", "bid_cpm": "8", "pacing": "asap", "bid_model": "m", \
                    "bid_modifiers": [{"targeting": {"countries": ["DEU"]}, "factor": "0.75"}], \
                    "creatives": [{"id": "c", "type": "banner", "sizes": ["7x7", "300x250"], "markup": "ad", "domain": "a.example"}]}
                    """));
            Http.win(awaitPrice(price -> price == 3), "5");
            assertThat(money().get("charged").asText()).isEqualTo("0.003");
            assertThat(money().get("written_off").asText()).isEqualTo("0.002");

            auditJudgesEachPrice();

            cluster.succeed(
                    "models",
                    "import",
                    "m",
                    file(IntStream.range(0, 1_000_000)
                            .mapToObj(row -> "s" + row + ".example,0.25\n")
                            .collect(Collectors.joining("", "property,factor\n", ""))));
            awaitPrice(price -> price == 1.5);

            // A month's plan is slow at any time of day.
            cluster.succeed(
                    "campaigns",
                    "import",
                    file("id,bid_strategy,min_bid_cpm,pacing,total_budget,end_time\nc,lowest_cost,7.6,flight,100,"
                            + Instant.now().plus(Duration.ofDays(30))));
            TestCluster.await("the price to fall", PATIENCE, () -> {
                Optional<JsonNode> bid = Http.bid(bidUrl(), REQUEST);
                if (bid.isPresent()) {
                    Http.win(bid.get(), bid.get().get("price").asText());
                }
                return money().get("paced_cpm").asText().equals("7.60");
            });
            cluster.succeed("campaigns", "import", file("id,pacing\nc,asap"));
            awaitPrice(price -> price >= 1.425 && price < 1.5);

            cluster.succeed("campaigns", "import", file("id,status\nc,paused"));
            backUpAndRestore();
            assertThat(money().get("paced_cpm").asText()).isEqualTo("7.60");
            cluster.succeed("campaigns", "import", file("id,status,bid_strategy,pacing\nc,active,fixed,asap"));
            awaitPrice(price -> price == 1.5);
        }
    }

    private void auditJudgesEachPrice() throws Exception {
        Path record = dir.resolve("record");
        cluster.succeed("exchange", "--rate", "100", "--duration", "3s", "--record", record.toString());
        assertThat(cluster.succeed("audit", "--record", record.toString()))
                .containsPattern("Bids fit their campaigns +held");
        Files.writeString(record.resolve("model-m.jsonl"), "");
        assertThat(cluster.tamberlane("audit", "--record", record.toString()).text())
                .contains("not the campaign's price");
    }

    private void backUpAndRestore() throws Exception {
        String backup = dir.resolve("backup").toString();
        cluster.succeed("ledger", "backup", backup);
        cluster.nodes().killAll();
        for (ClusterFile.Node node : cluster.nodes().file().withRole("ledger")) {
            TestCluster.delete(Path.of(node.dataDir()));
            TestCluster.run(
                    "ledger",
                    "restore",
                    backup,
                    "--config",
                    cluster.nodes().fleetFile().toString(),
                    "--name",
                    node.name());
        }
        cluster.succeed("cluster", "up");
        cluster.succeed("bidding", "start");
    }

    private JsonNode awaitPrice(DoublePredicate isRight) throws Exception {
        var found = new AtomicReference<JsonNode>();
        TestCluster.await("a bid at the right price", PATIENCE, () -> {
            found.set(Http.bid(bidUrl(), REQUEST).orElse(null));
            return found.get() != null && isRight.test(found.get().get("price").asDouble());
        });
        return found.get();
    }

    private JsonNode money() throws Exception {
        ClusterFile nodes = cluster.nodes().file();
        return Json.MAPPER.readTree(Http.get(
                        nodes.withRole("ledger").getFirst().adminUrl() + "/v1/campaigns/c/money",
                        "Authorization",
                        "Bearer " + nodes.adminToken())
                .body());
    }

    private String bidUrl() {
        return cluster.nodes().file().withRole("bidder").getFirst().bidUrls().get("default");
    }

    private String file(String text) throws IOException {
        return Files.writeString(dir.resolve("import"), text).toString();
    }
}
