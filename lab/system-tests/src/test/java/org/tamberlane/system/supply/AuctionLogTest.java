package org.tamberlane.system.supply;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

class AuctionLogTest {
    private static final String PAGE = "https://a.example/sale?a=1&b=%C3%A9#top";
    private static final String CAMPAIGN = """
            {"id": "a", "advertiser": "Acmé \\"Ltd\\"", "daily_budget": "0.014", "bid_cpm": "4", "pacing": "asap", "creatives": [{"id": "c", \
            "type": "banner", "sizes": ["7x9"], "domain": "a.example", "markup": "${TAMBERLANE_CLICK_URL}", "click_url": "PAGE"}]}
            """.replace("PAGE", PAGE);
    private static final String REQUEST = """
            {"id": "r\\n", "tmax": 5000, "imp": [{"id": "1", "banner": {"w": 7, "h": 9}, "bidfloor": 0.05}], "site": {"domain": "%s"},
             "device": {"ifa": "secret", "ip": "secret", "devicetype": 4, "geo": {"country": "de"}}, "user": {"buyeruid": "secret"}}""";

    @Test
    void bidsOutcomesAndClicksAreLoggedAndTheDocsQueriesRun(@TempDir Path dir) throws Exception {
        Path exchanges = Files.writeString(
                dir.resolve("exchanges.yaml"), "[{name: ssp, report_losses: true, bid_feedback: true}]");
        var spec = TestCluster.spec()
                .regions(2)
                .rtt("0")
                .winWindow(Duration.ofMinutes(5))
                .exchanges(exchanges)
                .auctionLog();
        try (TestCluster cluster = TestCluster.up("auction-log", spec)) {
            AdminClient.of(cluster.nodes().file()).write("POST", "/v1/campaigns", CAMPAIGN);
            List<Node> bidders = cluster.nodes().file().withRole("bidder");
            String url = bidders.getFirst().bidUrls().get("ssp");
            JsonNode won = Http.awaitBid(
                    url,
                    REQUEST.formatted("WWW.Won.example")
                            .replace("\"bidfloor\"", "\"qty\": {\"multiplier\": 2.5}, \"bidfloor\""));
            JsonNode lost = Http.awaitBid(url, REQUEST.formatted("https://lost.example/?user=secret"));
            Http.win(won, "4");
            Http.win(won, "4");
            Http.notice(lost.get("lurl").asText().replace("${AUCTION_MIN_TO_WIN}", "%206.5"), "102");
            Http.notice(lost.get("lurl").asText().replace("${AUCTION_MIN_TO_WIN}", "1e30"), "102");
            assertThat(Http.get(lost.get("lurl")
                                    .asText()
                                    .replace("/report/", "/loss/")
                                    .replaceAll("\\$\\{\\w+}", "102"))
                            .statusCode())
                    .isEqualTo(403);
            assertThat(Http.bid(url, REQUEST.formatted("none.example")))
                    .as("the reported loss freed nothing")
                    .isEmpty();

            Http.bid(url, REQUEST.formatted("?"));
            Http.bid(url, REQUEST.formatted(""));

            Http.bid(url, """
                    {"id": "r", "imp": [{"id": "1"}], "ext": {"bid_feedback":
                     [{"creative_status_code": 79, "minimum_bid_to_win": 5.5, "event_notification_token": %s}]}}""".formatted(lost.at("/ext/event_notification_token")));

            String click = URI.create(bidders.getLast().bidUrls().get("ssp"))
                    .resolve(URI.create(won.get("adm").asText()).getPath())
                    .toString();
            assertThat(Http.get(click + "?url=https://other.example").headers().firstValue("Location"))
                    .hasValue(PAGE);
            for (String header : List.of(
                    "Sec-Purpose:prefetch;prerender", "Purpose:prefetch", "X-Purpose:preview", "X-Moz:prefetch")) {
                assertThat(Http.get(click, header.split(":")).headers().firstValue("Location"))
                        .hasValue(PAGE);
            }
            assertThat(Http.get(click.substring(0, click.length() - 1)).statusCode())
                    .isEqualTo(403);
            for (Node bidder : bidders) {
                cluster.succeed("cluster", "stop", bidder.name());
            }

            assertThat(lines(bidders.getFirst()))
                    .contains(
                            line(
                                    "'event':'bid','request_id':'r\\n','imp_id':'1','campaign':'a','advertiser':'Acmé \\'Ltd\\'','creative':'c','property':'won.example',"
                                            + "'country':'DEU','device_type':'phone','format':'banner','size':'7x9','floor_cpm':'0.05','price_cpm':'4','sample':1,'bid_id':"
                                            + won.get("id")),
                            line("'event':'loss','creative_status_code':79,'min_to_win_cpm':'5.5','bid_id':"
                                    + lost.get("id")),
                            line("'event':'win','price_cpm':'4','multiplier':2.5,'bid_id':" + won.get("id")),
                            line("'event':'loss','reason':102,'min_to_win_cpm':'6.5','bid_id':" + lost.get("id")))
                    .anyMatch(line -> line.get("event").asText().equals("no_bid")
                            && line.path("property").asText().equals("none.example")
                            && line.has("reason"))
                    .noneMatch(line -> line.toString().contains("secret")
                            || line.toString().contains(":\"\""));
            assertThat(lines(bidders.getLast())).containsExactly(line("'event':'click','bid_id':" + won.get("id")));
            assertThat(queried(Path.of(bidders.getFirst().auctionLogDir()).getParent()))
                    .containsExactly(
                            "won.example 0.01 1.0 1.0",
                            "lost.example null 0.0 0.0",
                            "lost.example 0.65",
                            "won.example 0.4");
        }
    }

    private static JsonNode line(String members) {
        return Json.parseObject(("{'exchange':'ssp'," + members + "}").replace('\'', '"'));
    }

    /** Without their times and regions, which it checks. */
    private static List<JsonNode> lines(Node bidder) throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of(bidder.auctionLogDir()))) {
            for (Path file : files) {
                assertThat(file.toString()).endsWith(".jsonl.gz");
                lines.addAll(Json.MAPPER
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(new GZIPInputStream(Files.newInputStream(file)))
                        .readAll());
            }
        }
        for (JsonNode line : lines) {
            assertThat(Instant.parse(((ObjectNode) line).remove("time").asText()))
                    .isBetween(Instant.now().minusSeconds(600), Instant.now());
            assertThat(((ObjectNode) line).remove("region").asText()).isEqualTo(bidder.region());
        }
        return lines;
    }

    private static List<String> queried(Path log) throws Exception {
        List<String> rows = new ArrayList<>();
        Matcher blocks =
                Pattern.compile("(?s)```sql(.*?)```").matcher(Files.readString(Path.of("../../docs/auction-log.md")));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckDb.createStatement()) {
            sql.execute("SET autoinstall_known_extensions = false; SET VARIABLE log = '" + log + "'");
            while (blocks.find()) {
                ResultSet result = sql.execute(blocks.group(1)) ? sql.getResultSet() : null;
                while (result != null && result.next()) {
                    var row = new StringJoiner(" ");
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(result.getString(column));
                    }
                    rows.add(row.toString());
                }
            }
        }
        return rows;
    }
}
