package org.tamberlane.system.supply;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.admin.NewExchange;

/** The settings of docs/exchange-profiles.md, each played as that page says that its exchange behaves. */
class ProfilesTest {
    private static final String CAMPAIGN = """
            {"id": "a", "advertiser": "a", "daily_budget": "900", "bid_cpm": "4", "pacing": "asap", "seats": {"index": "agency"}, \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["7x7"], "domain": "a.example", "attributes": [1], \
            "markup": "<a href='${TAMBERLANE_CLICK_URL}'>ad</a>", "click_url": "https://a.example", "preview_url": "https://a.example/ad.png", \
            "exchanges": {"xandr": {"status": "pending", "adid": "55"}}}]}
            """;
    private static final String REQUEST = """
            {"id": "r", "tmax": 5000, "imp": [{"id": "1", "banner": {"w": 7, "h": 7}, "ext": {"billing_id": ["123", "456"]}}]}""";

    private Map<String, String> urls;

    @Test
    void eachExchangeGetsItsKindOfBidAndBillsItOnce(@TempDir Path dir) throws Exception {
        String page = Files.readString(Path.of("../../docs/exchange-profiles.md"));
        Path settings = Files.writeString(NewExchange.settings(dir), page.split("```(yaml)?")[1]);
        try (TestCluster cluster = TestCluster.up(
                "exchange-profiles", TestCluster.spec().regions(1).rtt("0").exchanges(settings))) {
            AdminClient admin = AdminClient.of(cluster.nodes().file());
            urls = cluster.nodes().file().withRole("bidder").getFirst().bidUrls();
            admin.write("POST", "/v1/campaigns", CAMPAIGN);

            JsonNode google = bid("google");
            assertThat(google.at("/ext/billing_id").asInt()).isEqualTo(456);
            assertThat(google.at("/ext/event_notification_token/payload").asText())
                    .isNotEmpty();
            assertThat(google.get("exp").asInt()).isGreaterThanOrEqualTo(3_540);
            assertThat(google.get("adm").asText()).startsWith("<a href='%%CLICK_URL_UNESC%%http%3A%2F%2F");
            assertThat(google.get("crid"))
                    .isEqualTo(Json.MAPPER.readTree(admin.get("/v1/creatives")).get("crid"));
            String burl = google.get("burl").asText();
            Http.notice(burl.replace("%%?VERIFICATION:1:0%%", "1"), NewExchange.encrypted(3_000));
            Http.notice(burl.replace("%%?VERIFICATION:1:0%%", "0"), NewExchange.encrypted(2_000));

            assertThat(Http.bid(urls.get("xandr"), REQUEST)).isEmpty();
            admin.write("POST", "/v1/campaigns", CAMPAIGN.replace("pending", "approved"));
            JsonNode xandr = bid("xandr");
            assertThat(xandr.get("adid").asText()).isEqualTo("55");
            Http.win(xandr, "2");

            JsonNode index =
                    Http.awaitBid(urls.get("index"), REQUEST.replace("\"tmax\"", "\"wseat\": [\"agency\"], \"tmax\""));
            assertThat(index.get("exp").asInt()).isGreaterThanOrEqualTo(540);
            Http.win(index, "2");

            Http.notice(pixel(bid("openx")).replace("${AUCTION_PRICE:OXCRYPT}", NewExchange.encrypted(2_000)), "");
            JsonNode pubmatic = bid("pubmatic");
            assertThat(pubmatic.fieldNames()).toIterable().contains("iurl", "attr", "cid", "crid", "adomain");
            Http.notice(pixel(pubmatic), "2");
            JsonNode prebid = bid("prebid-server");
            Http.notice(pixel(prebid), "2");
            Http.win(prebid, "");

            assertThat(Json.MAPPER
                            .readerFor(JsonNode.class)
                            .<JsonNode>readValues(admin.get("/v1/wins"))
                            .readAll())
                    .allMatch(win -> win.get("charged").asText().equals("0.002"))
                    .map(win -> win.get("exchange").asText())
                    .containsExactly("google", "xandr", "index", "openx", "pubmatic", "prebid-server");

            String ready = URI.create(urls.get("xandr")).resolve("/ready").toString();
            TestCluster.await(
                    "a 1", Duration.ofMinutes(1), () -> Http.get(ready).body().equals("1"));
            Node broker = cluster.nodes().file().withRole("broker").getFirst();
            cluster.succeed("cluster", "stop", broker.name());
            TestCluster.await(
                    "no 1", Duration.ofMinutes(1), () -> Http.get(ready).body().isEmpty());
            assertThat(Http.get(ready).statusCode()).isEqualTo(503);
        }
    }

    private JsonNode bid(String exchange) throws Exception {
        return Http.awaitBid(urls.get(exchange), REQUEST);
    }

    private static String pixel(JsonNode bid) {
        return Jsoup.parse(bid.get("adm").asText()).expectFirst("img").attr("src");
    }
}
