package org.tamberlane.system.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** A campaign's life on real processes, as its manager, an exchange, finance and the engineer on call see it. */
class AdminFlowsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration TIME_TO_TAKE_HOLD = Duration.ofSeconds(2);
    private static final String CAMPAIGN = """
            {"id": "sale", "advertiser": "=acme", "daily_budget": "500", "bid_cpm": "2.50", "pacing": "asap", \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}""";
    private static final String REQUEST = """
            {"id": "r", "tmax": 5000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}], "site": {"domain": "a.example"}}""";

    @TempDir
    Path dir;

    private TestCluster cluster;

    @Test
    void aCampaignIsImportedEditedStoppedAndAccountedFor() throws Exception {
        try (var started = TestCluster.up(
                "admin-flows", TestCluster.spec().regions(1).rtt("0").shards(2).exchanges(NewExchange.settings(dir)))) {
            cluster = started;
            assertThat(outcome(importFile(CAMPAIGN).text())).isEqualTo("1 created, 0 updated, 0 unchanged.\n");
            editInASpreadsheet();
            financeSeesEachWinOnce();
            theFunnelAndTheFleetShowWhatHappened();
            theStopSwitchStopsBidsButNotWins();
            aNewExchangeIsChargedItsClearingPrices();
            everyReportSumsToTheWinLog();
            theConsoleFindsACampaign();
        }
    }

    private void editInASpreadsheet() throws Exception {
        String monday = cluster.succeed("campaigns", "export", "--format", "csv");
        assertThat(monday).contains("sale,1,'=acme,active,500.00,,2.50,asap");
        String edited = "\uFEFFSpring plan\r\n"
                + monday.replace("500.00", "\"$1,200.00\"").replace("\n", "\r\n");

        assertThat(importFile(edited, "--dry-run").text()).contains("update sale\n  daily_budget: 500.00 -> 1200.00\n");
        TestCluster.Output invalid = importFile(edited.replace("asap", "fast"));
        assertThat(invalid.exitCode()).isEqualTo(1);
        assertThat(invalid.text()).contains("row 3 (sale), column pacing: pacing must be one of even, asap");
        assertThat(outcome(importFile(edited).text())).isEqualTo("0 created, 1 updated, 0 unchanged.\n");

        TestCluster.Output stale = importFile(monday);
        assertThat(stale.exitCode()).isEqualTo(1);
        assertThat(stale.text()).contains("1 row is stale", "row 2 (sale), column version");
        assertThat(read("/v1/budget-changes"))
                .extracting(change -> change.get("actor").asText() + " "
                        + change.get("daily_budget").asText())
                .containsExactly("admin 500.00", "admin 1200.00");

        String slip = "id,bid_cpm\nsale,250\n";
        assertThat(importFile(slip, "--dry-run").text()).contains("more than tenfold", "bid_cpm: 2.50 -> 250.00");
        TestCluster.Output unconfirmed = importFile(slip);
        assertThat(unconfirmed.exitCode()).isEqualTo(1);
        assertThat(unconfirmed.text())
                .contains("row 2 (sale), column bid_cpm: bid_cpm rises from 2.50 to 250.00", "--yes");
        assertThat(outcome(importFile(slip, "--yes").text())).isEqualTo("0 created, 1 updated, 0 unchanged.\n");
        assertThat(importFile(slip.replace("250", "2.50")).exitCode()).isZero();
    }

    private void financeSeesEachWinOnce() throws Exception {
        JsonNode first = awaitBid();
        Http.win(first, "2.00");
        Http.win(first, "2.00");
        Http.win(awaitBid(), "3.00");

        List<JsonNode> wins = read("/v1/wins");
        assertThat(wins)
                .extracting(win -> win.get("charged").asText() + " "
                        + win.get("written_off").asText())
                .containsExactly("0.002 0.00", "0.0025 0.0005");
        assertThat(wins.getFirst().get("bid_id")).isEqualTo(first.get("id"));
        assertThat(read("/v1/wins?after=" + wins.getFirst().get("cursor").asText()))
                .containsExactly(wins.getLast());
        assertThat(cluster.succeed("spend", "--from", "2020-01-01", "--group-by", "exchange"))
                .containsPattern("TOTAL +0.0045 +0.0005 +2\n");
        assertThat(cluster.succeed(
                        "spend", "--from", "2020-01-01", "--time-zone", "UTC", "--group-by", "exchange,month"))
                .containsPattern("TOTAL +0.005 +0.0045 +0.0005 +2\n");
        anExchangesBillIsCompared(
                first.get("id").asText(), wins.getLast().get("bid_id").asText());
    }

    private void anExchangesBillIsCompared(String first, String second) throws Exception {
        String rows = "bid_id,cost\n" + first + ",0.002\n" + second + ",0.003\n";
        Path bill = Files.writeString(cluster.nodes().dir().resolve("bill.csv"), rows);
        cluster.succeed("spend", "reconcile", bill.toString(), "--exchange", "default");

        Files.writeString(bill, rows + "untold,0.001\n");
        TestCluster.Output differs = cluster.tamberlane("spend", "reconcile", bill.toString(), "--exchange", "default");
        assertThat(differs.exitCode()).isOne();
        assertThat(differs.text()).contains("untold,not_logged,0.001,").doesNotContain(first, second);
    }

    private void theFunnelAndTheFleetShowWhatHappened() throws Exception {
        String funnel = "/v1/campaigns/sale/funnel";
        TestCluster.await(
                "both bids in the funnel",
                PATIENCE,
                () -> read(funnel).getFirst().get("bid").asInt() == 2);
        assertThat(read(funnel).getFirst().get("won").asInt()).isEqualTo(2);
        assertThat(read(funnel).getFirst().get("problems")).isEmpty();

        TestCluster.await("the bidder's traffic", PATIENCE, () -> {
            for (int i = 0; i < 10; i++) {
                bid("default");
            }
            JsonNode fleet = read("/v1/traffic").getFirst().get("fleet");
            return List.of("requests", "bids", "p99_ms").stream()
                    .allMatch(name -> fleet.get(name).asDouble() > 0);
        });
        assertThat(read("/v1/nodes").getFirst().findValuesAsText("name"))
                .containsExactlyInAnyOrderElementsOf(cluster.nodes().file().nodes().stream()
                        .map(node -> node.name())
                        .toList());
    }

    private void theStopSwitchStopsBidsButNotWins() throws Exception {
        JsonNode beforeStop = awaitBid();
        assertThat(cluster.succeed("bidding", "stop", "--exchange", "default"))
                .contains("Stopped for exchange default.");
        Thread.sleep(TIME_TO_TAKE_HOLD);
        for (int i = 0; i < 20; i++) {
            assertThat(bid("default")).isEmpty();
        }
        TestCluster.await(
                "a bid on the other exchange",
                PATIENCE,
                () -> bid("final-losses").isPresent());
        Http.win(beforeStop, "1");
        assertThat(outcome(cluster.succeed("bidding", "start", "--exchange", "default")))
                .isEqualTo("Bidding is on.\n");
        awaitBid();
    }

    private void aNewExchangeIsChargedItsClearingPrices() throws Exception {
        assertThat(outcome(importFile(NewExchange.campaigns()).text()))
                .endsWith("5 created, 0 updated, 0 unchanged.\n");
        var exchange = new NewExchange(bidUrl(NewExchange.NAME));
        exchange.winsEveryFormat();
        exchange.winsWhatNeverCharges();
        exchange.sendsGzipInChunksAfterExpect();
        exchange.getsAStatusForEachMistake();
        assertThat(read("/v1/wins?exchange=" + NewExchange.NAME))
                .extracting(win ->
                        win.get("campaign").asText() + " " + win.get("cost").asText())
                .containsExactlyInAnyOrder("video 0.002", "audio 0.005", "native 0.002", "deal 0.002", "listed 0.002");
    }

    private void everyReportSumsToTheWinLog() throws Exception {
        List<JsonNode> wins = read("/v1/wins");
        for (String grouping : List.of(
                "",
                "&group_by=day",
                "&group_by=advertiser",
                "&group_by=exchange",
                "&group_by=month",
                "&time_zone=Asia/Tokyo",
                "&time_zone=UTC&group_by=exchange,month")) {
            List<JsonNode> report = read("/v1/spend?from=2020-01-01" + grouping);
            for (String column : List.of("charged", "written_off")) {
                assertThat(sum(report, column)).isPositive().isEqualByComparingTo(sum(wins, column));
            }
            assertThat(sum(report, "wins")).isEqualByComparingTo(BigDecimal.valueOf(wins.size()));
        }
    }

    private void theConsoleFindsACampaign() throws Exception {
        String console = cluster.nodes().file().withRole("ledger").getLast().adminUrl();
        assertThat(Http.get(console + "/").body()).startsWith("<!doctype html>");
        assertThat(read("/v1/campaign-search?q=acm").getFirst().toString())
                .contains("\"sale\"")
                .doesNotContain("beta");
        assertThat(read("/v1/campaigns/sale/money")
                        .getFirst()
                        .get("charged_all_days")
                        .asText())
                .isEqualTo("0.0055");
    }

    private static BigDecimal sum(List<JsonNode> lines, String column) {
        return lines.stream()
                .map(line -> new BigDecimal(line.get(column).asText()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** On a busy machine a command also says, on standard error, that it is still waiting. */
    private static String outcome(String output) {
        return output.replaceFirst(
                "The (import|switch) is not confirmed yet, so bidding may be going on as before\\. Still waiting\\.\n",
                "");
    }

    private TestCluster.Output importFile(String content, String... options) throws Exception {
        Path file = Files.writeString(dir.resolve("campaigns"), content);
        var arguments = new ArrayList<>(List.of("campaigns", "import", file.toString()));
        arguments.addAll(List.of(options));
        return cluster.tamberlane(arguments.toArray(String[]::new));
    }

    /** Reads at the last ledger node, whereas commands write at the first. */
    private List<JsonNode> read(String path) throws Exception {
        var file = cluster.nodes().file();
        var response = Http.send(HttpRequest.newBuilder(
                        URI.create(file.withRole("ledger").getLast().adminUrl() + path))
                .header("Authorization", "Bearer " + file.adminToken()));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body().lines().map(line -> Json.parse(line, "")).toList();
    }

    private JsonNode awaitBid() throws Exception {
        return Http.awaitBid(bidUrl("default"), REQUEST);
    }

    private Optional<JsonNode> bid(String exchange) throws Exception {
        return Http.bid(bidUrl(exchange), REQUEST);
    }

    private String bidUrl(String exchange) {
        return cluster.nodes().file().withRole("bidder").getFirst().bidUrls().get(exchange);
    }
}
