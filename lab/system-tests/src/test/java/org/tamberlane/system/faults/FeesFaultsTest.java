package org.tamberlane.system.faults;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.Audit;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** A campaign, and an order on two shards, each spend their last $40 with both fees while nodes die and a region is cut off. */
class FeesFaultsTest {
    private static final long BUDGET = 40_000_000_000L;
    private static final String EXCHANGE = "final-losses";
    private static final Duration WIN_WINDOW = ofSeconds(10);
    private static final int SHARDS = 2;

    /** Each bids $100 CPM. */
    private static final long BID = 100_000_000;

    private record Terms(String id, String percent, String cpm) {
        boolean isInOrder() {
            return !id.equals("alone");
        }

        long gross(long media) {
            return media
                    + new BigDecimal(percent)
                            .movePointLeft(2)
                            .multiply(BigDecimal.valueOf(media))
                            .add(new BigDecimal(cpm).movePointRight(6))
                            .setScale(0, RoundingMode.FLOOR)
                            .longValueExact();
        }

        String json() {
            return """
                    {"id": "%s", "advertiser": "acme", %s, "daily_budget": "1000", "bid_cpm": "100", "pacing": "asap", \
                    "fee_percent": "%s", "fee_cpm": "%s", "targeting": {"properties": ["%1$s.example"]}, \
                    "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}
                    """.formatted(id, isInOrder() ? "\"order\": \"spring\"" : "\"total_budget\": \"40\"", percent, cpm);
        }
    }

    /** @param inTime whether it was acknowledged within its window, and so can't be written off */
    private record Win(String bid, Terms terms, long cost, boolean inTime) {
        long media() {
            return Math.min(cost, BID);
        }
    }

    private static final List<Terms> CAMPAIGNS = List.of(
            new Terms("alone", "17.35", "12.3457"),
            new Terms("a", "33.33", "0.0001"),
            new Terms("b", "0.01", "25"),
            new Terms("c", "12.5", "7.7777"),
            new Terms("d", "41.07", "1.5"));

    private final Queue<Win> wins = new ConcurrentLinkedQueue<>();
    private volatile boolean isTrading = true;
    private List<Node> bidders;
    private AdminApi admin;

    @Test
    void theLastFortyDollarsAreSpentToTheNanoDollarAndNeverPassed() throws Exception {
        var spec =
                TestCluster.spec().regions(3).brokers(1).rtt("0").shards(SHARDS).winWindow(WIN_WINDOW);
        try (TestCluster cluster = TestCluster.up("fees", spec);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            LocalCluster nodes = cluster.nodes();
            bidders = nodes.file().withRole("bidder");
            admin = Audit.adminApi(nodes.file());
            admin.client().write("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\", \"total_budget\": \"40\"}");
            admin.client()
                    .write(
                            "POST",
                            "/v1/campaigns",
                            CAMPAIGNS.stream().map(Terms::json).collect(Collectors.joining()));
            List<Future<?>> traders = new ArrayList<>();
            try {
                for (int seed = 0; seed < 8; seed++) {
                    var random = new Random(seed);
                    traders.add(threads.submit(() -> trade(random)));
                }
                injectFaults(cluster);
                TestCluster.await("both budgets to be spent", ofMinutes(4), () -> isSpent(false) && isSpent(true));
            } finally {
                isTrading = false;
            }
            for (Future<?> trader : traders) {
                trader.get();
            }

            compareBooks();
            Path bill = Files.writeString(
                    nodes.dir().resolve("bill.csv"),
                    wins.stream()
                            .map(win -> win.bid + ","
                                    + BigDecimal.valueOf(win.cost, 9).toPlainString() + "\n")
                            .collect(Collectors.joining("", "bid_id,cost\n", "")));
            cluster.succeed("spend", "reconcile", bill.toString(), "--exchange", EXCHANGE);
        }
    }

    private void injectFaults(TestCluster cluster) throws Exception {
        LocalCluster nodes = cluster.nodes();
        awaitWins(100);
        List<String> victims =
                List.of(cluster.leader().name(), bidders.getFirst().name());
        victims.forEach(nodes::kill);
        victims.forEach(nodes::start);
        awaitWins(200);
        nodes.awaitReady();
        nodes.partition(cluster.leader().region());
        Thread.sleep(ofSeconds(6));
        nodes.heal();
    }

    private void awaitWins(int count) throws Exception {
        TestCluster.await(count + " wins", ofMinutes(2), () -> wins.size() >= count);
    }

    /** Most bids win, at any price up to a tenth above the bid. Each notice goes to any bidder until one has saved it. */
    private boolean trade(Random random) throws Exception {
        while (isTrading) {
            Terms terms = CAMPAIGNS.get(random.nextBoolean() ? 0 : random.nextInt(1, CAMPAIGNS.size()));
            long askedNanos = System.nanoTime();
            Optional<JsonNode> bid = ask(terms, random);
            if (bid.isPresent() && random.nextInt(5) == 0) {
                deliver(bid.get().get("lurl").asText().replace("${AUCTION_LOSS}", "102"), random);
            } else if (bid.isPresent()) {
                long cost = random.nextLong(BID / 2, BID + BID / 10);
                deliver(
                        bid.get()
                                .get("burl")
                                .asText()
                                .replace(
                                        "${AUCTION_PRICE}",
                                        BigDecimal.valueOf(cost, 6).toPlainString()),
                        random);
                wins.add(new Win(
                        bid.get().get("id").asText(),
                        terms,
                        cost,
                        System.nanoTime() - askedNanos < WIN_WINDOW.toNanos()));
            }
            Thread.sleep(100);
        }
        return true;
    }

    private Optional<JsonNode> ask(Terms terms, Random random) throws InterruptedException {
        try {
            var answer = Http.post(anyBidder(random), """
                    {"id": "r", "tmax": 1000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}], "site": {"domain": "%s.example"}}""".formatted(terms.id));
            return answer.statusCode() == 200
                    ? Optional.of(Json.parse(answer.body(), "").at("/seatbid/0/bid/0"))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private void deliver(String url, Random random) throws Exception {
        URI notice = URI.create(url);
        TestCluster.await("a notice to be saved", ofMinutes(2), () -> {
            try {
                return Http.get(URI.create(anyBidder(random))
                                        .resolve(notice.getRawPath() + "?" + notice.getRawQuery())
                                        .toString())
                                .statusCode()
                        == 204;
            } catch (IOException _) {
                return false;
            }
        });
    }

    private String anyBidder(Random random) {
        return bidders.get(random.nextInt(bidders.size())).bidUrls().get(EXCHANGE);
    }

    /** Each shard may be left with less than one bid. */
    private boolean isSpent(boolean ofOrder) {
        JsonNode spend;
        try {
            spend = spend(ofOrder);
        } catch (IOException _) {
            return false;
        }
        // Shards are read at different moments, so money that moves between them may show as held in both.
        assertThat(nanoUsd(spend, "charged") + (ofOrder ? 0 : nanoUsd(spend, "held")))
                .as("%s", spend)
                .isLessThanOrEqualTo(BUDGET);
        long dearest = CAMPAIGNS.stream()
                .filter(terms -> terms.isInOrder() == ofOrder)
                .mapToLong(terms -> terms.gross(BID))
                .max()
                .orElseThrow();
        long late = nanoUsd(spend, "written_off") - nanoUsd(spend, "written_off_above_bid");
        return BUDGET - nanoUsd(spend, "charged") - late < (ofOrder ? SHARDS : 1) * dearest;
    }

    private void compareBooks() throws IOException {
        Map<String, WinLine> lines = new HashMap<>();
        admin.forEachWin(line -> assertThat(lines.put(line.bidId(), line)).isNull());
        assertThat(lines).hasSameSizeAs(wins);
        for (boolean ofOrder : List.of(false, true)) {
            long charged = 0;
            long fees = 0;
            long cost = 0;
            for (Win win : wins.stream()
                    .filter(win -> win.terms.isInOrder() == ofOrder)
                    .toList()) {
                WinLine line = lines.get(win.bid);
                boolean isPaid = win.inTime || line.charged() > 0;
                long gross = isPaid ? win.terms.gross(win.media()) : 0;
                assertThat(List.of(line.cost(), line.charged(), line.media()))
                        .as("%s", win)
                        .containsExactly(win.cost, gross, isPaid ? win.media() : 0);
                charged += gross;
                fees += line.fees();
                cost += win.cost;
            }
            JsonNode spend = spend(ofOrder);
            System.out.println(spend);
            assertThat(charged).isLessThanOrEqualTo(BUDGET);
            assertThat(List.of(nanoUsd(spend, "charged"), nanoUsd(spend, "fees"), nanoUsd(spend, "written_off")))
                    .containsExactly(charged, fees, cost - charged + fees);
        }
    }

    private JsonNode spend(boolean ofOrder) throws IOException {
        try (InputStream body = admin.client().get(ofOrder ? "/v1/orders/spring/spend" : "/v1/campaigns/alone/spend")) {
            return Json.MAPPER.readTree(body);
        }
    }

    private static long nanoUsd(JsonNode spend, String field) {
        return new BigDecimal(spend.get(field).asText()).movePointRight(9).longValueExact();
    }
}
