package org.tamberlane.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;
import org.tamberlane.system.operations.Balancer.Front;

/** The shipped configurations, in the real programs, before an exchange that sends each notice only once. */
class LoadBalancerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int WINS_EACH = 25;
    private static final String CAMPAIGN = """
            {"id": "sale", "advertiser": "acme", "daily_budget": "5000", "pacing": "asap", "bid_cpm": "2", \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "a.example"}]}
            """;
    private static final String REQUEST = """
            {"id": "1", "tmax": 1000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";
    private static final int HURRIED_MILLIS = 200;
    private static final String HURRIED = REQUEST.replace("1000", Integer.toString(HURRIED_MILLIS));

    private LocalCluster nodes;
    private List<Node> local;
    private List<Balancer> balancers;

    @Test
    void noWinIsLostAndNoBidRequestFailsInAnyOutage() throws Exception {
        assumeTrue(Balancer.areInstalled(), "needs haproxy, and nginx with Lua");
        var spec = TestCluster.spec().regions(3).bidders(1).winWindow(Duration.ofMinutes(5));
        try (TestCluster cluster = TestCluster.up("load-balancer", spec)) {
            nodes = cluster.nodes();
            List<Node> bidders = nodes.file().withRole("bidder");
            local = bidders.subList(0, 2);
            List<Balancer.Bidder> behind =
                    bidders.stream().map(Balancer.Bidder::of).toList();
            AdminClient.of(nodes.file()).write("POST", "/v1/campaigns", CAMPAIGN);
            try (Balancer haproxy = Balancer.haproxy(nodes.dir(), behind, Front.PLAIN);
                    Balancer nginx = Balancer.nginx(nodes.dir(), behind, Front.PLAIN)) {
                balancers = List.of(haproxy, nginx);
                takesOrdinaryTraffic();
                countsTheTimeThatARequestTakesToArrive();
                withTheBalancerPaused(haproxy);
                withTheBalancerPaused(nginx);
                withABidderFrozenAndKilled();
                withNoLedgerMajority();
                withOneRegionCutOff();
                withEveryLocalBidderDead();
            }
            TestCluster.await("every win to be charged", PATIENCE, () -> winsCharged() == 4 * 2 * WINS_EACH);
        }
    }

    /** What browsers add to a win, and the shapes that a bid request may take. */
    private void takesOrdinaryTraffic() throws Exception {
        List<String> extras = List.of(
                " HTTP/1.1\r\nCookie: a=" + "b".repeat(9_000),
                " HTTP/1.1\r\nCookie: a=" + "b".repeat(40_000),
                " HTTP/1.1\r\nReferer: https://a.example/" + "b".repeat(15_000),
                " HTTP/1.1" + "\r\nX-A: b".repeat(150),
                " HTTP/1.1\r\nX_A.b: caf\u00e9",
                "&page=" + "b".repeat(15_000) + " HTTP/1.1",
                "&a=%%MACRO%%&b=${MACRO}&c=caf\u00e9|[]\"^ HTTP/1.1",
                " HTTP/1.0");
        List<String> wins = bidThroughEach();
        for (int i = 0; i < wins.size(); i++) {
            Balancer balancer = balancers.get(i / WINS_EACH);
            String extra = extras.get(i % extras.size());
            assertThat(statusOf(balancer, "GET " + targetOf(wins.get(i)) + extra + "\r\nHost: a\r\n\r\n"))
                    .as("%s, a win with extra %d", balancer, i % extras.size())
                    .isEqualTo(204);
        }
        String patient = REQUEST.replace("1000", "20000");
        for (Balancer balancer : balancers) {
            for (String extra : extras) {
                assertThat(statusOf(balancer, bidRequest(patient).replace(" HTTP/1.1", extra)))
                        .as("%s, a bid request with extra %d", balancer, extras.indexOf(extra))
                        .isEqualTo(200);
            }
            String largest = patient + " ".repeat((1 << 20) - patient.length());
            assertThat(statusOf(balancer, bidRequest(largest)))
                    .as("%s", balancer)
                    .isEqualTo(200);
        }
    }

    private void countsTheTimeThatARequestTakesToArrive() throws Exception {
        String request = bidRequest(HURRIED);
        for (Balancer balancer : balancers) {
            for (int split : List.of(10, request.length() - 10)) {
                try (Socket socket = send(balancer.connect(), request.substring(0, split))) {
                    Thread.sleep(2 * HURRIED_MILLIS);
                    assertThat(statusOf(send(socket, request.substring(split))))
                            .as("%s, split at %d", balancer, split)
                            .isEqualTo(204);
                }
            }
        }
    }

    /** First a request waits unread, and then a bid does. */
    private void withTheBalancerPaused(Balancer balancer) throws Exception {
        balancer.signal("STOP");
        try (Socket socket = send(balancer.connect(), bidRequest(HURRIED))) {
            Thread.sleep(2 * HURRIED_MILLIS);
            balancer.signal("CONT");
            assertThat(statusOf(socket)).as("%s", balancer).isEqualTo(204);
        }
        Http.awaitBid(bidUrl(balancer), HURRIED);

        local.forEach(bidder -> nodes.pause(bidder.name()));
        try (Socket socket = send(balancer.connect(), bidRequest(REQUEST))) {
            Thread.sleep(50);
            balancer.signal("STOP");
            local.forEach(bidder -> nodes.resume(bidder.name()));
            Thread.sleep(1_200);
            balancer.signal("CONT");
            assertThat(statusOf(socket)).as("%s", balancer).isEqualTo(204);
        }
        Http.awaitBid(bidUrl(balancer), HURRIED);
    }

    /** A balancer may repeat the requests that the dead bidder held, but they are too old for a bid. */
    private void withABidderFrozenAndKilled() throws Exception {
        String frozen = local.getFirst().name();
        nodes.pause(frozen);
        List<Socket> sockets = new ArrayList<>();
        for (Balancer balancer : balancers) {
            for (int i = 0; i < 32; i++) {
                sockets.add(send(balancer.connect(), bidRequest(HURRIED)));
            }
        }
        Thread.sleep(3 * HURRIED_MILLIS);
        List<Socket> unanswered = new ArrayList<>();
        for (Socket socket : sockets) {
            if (socket.getInputStream().available() == 0) {
                unanswered.add(socket);
            }
        }
        nodes.kill(frozen);

        assertThat(unanswered).isNotEmpty();
        for (Socket socket : unanswered) {
            assertThat(statusOf(socket)).isEqualTo(204);
        }
        for (Socket socket : sockets) {
            socket.close();
        }
        nodes.start(frozen);
        nodes.awaitReady();
    }

    private void withNoLedgerMajority() throws Exception {
        List<String> wins = bidThroughEach();
        List<Node> majority = nodes.file().withRole("ledger").subList(1, 3);
        majority.forEach(ledger -> nodes.kill(ledger.name()));
        for (Node bidder : nodes.file().withRole("bidder")) {
            awaitUnready(bidder, "ledger");
        }
        awaitProbes();

        assertThat(statusesOf(wins)).containsOnly(503);
        assertOnlyNoBids();
        for (Node bidder : local) {
            assertThat(statusOf(bidder, "notices")).isEqualTo(200);
            assertThat(statusOf(bidder, "bids")).isEqualTo(200);
        }

        majority.forEach(ledger -> nodes.start(ledger.name()));
        nodes.awaitReady();
        TestCluster.await("the spooled wins to be charged", PATIENCE, () -> winsCharged() == 2 * wins.size());
    }

    /** Others can bid, so its bidder should be passed over, and it must still take what notices it gets. */
    private void withOneRegionCutOff() throws Exception {
        List<String> wins = bidThroughEach();
        Node cutOff = local.getFirst();
        nodes.partition(cutOff.region());
        awaitUnready(cutOff, "bids");
        nodes.awaitReady(
                local.getLast().name(),
                nodes.file().withRole("bidder").getLast().name());
        awaitProbes();

        assertThat(statusOf(cutOff, "notices")).isEqualTo(200);
        assertThat(statusesOf(wins)).containsOnly(204);

        nodes.heal();
        nodes.awaitReady();
    }

    private void withEveryLocalBidderDead() throws Exception {
        List<String> wins = bidThroughEach();
        local.forEach(bidder -> nodes.kill(bidder.name()));
        // A killed process accepts and resets connections a little longer, and HAProxy passes a reset on.
        for (Node bidder : local) {
            int port = URI.create(bidder.bidUrls().get("default")).getPort();
            TestCluster.await(bidder.name() + "'s port to close", PATIENCE, () -> !Balancer.isListening(port));
        }

        assertOnlyNoBids();
        awaitProbes();
        assertOnlyNoBids();
        assertThat(statusesOf(wins)).containsOnly(204);
    }

    /** Returns the win notices, each by way of the balancer that carried its bid. */
    private List<String> bidThroughEach() throws Exception {
        List<String> wins = new ArrayList<>();
        for (Balancer balancer : balancers) {
            for (int i = 0; i < WINS_EACH; i++) {
                String burl =
                        Http.awaitBid(bidUrl(balancer), REQUEST).get("burl").asText();
                wins.add(balancer.route(burl.replace("${AUCTION_PRICE}", "1")));
            }
        }
        return wins;
    }

    private void assertOnlyNoBids() throws Exception {
        for (Balancer balancer : balancers) {
            for (int i = 0; i < 20; i++) {
                assertThat(Http.post(bidUrl(balancer), REQUEST).statusCode())
                        .as("%s", balancer)
                        .isEqualTo(204);
            }
        }
    }

    private String bidUrl(Balancer balancer) {
        return balancer.route(local.getFirst().bidUrls().get("default"));
    }

    private String bidRequest(String body) {
        return "POST " + targetOf(local.getFirst().bidUrls().get("default"))
                + " HTTP/1.1\r\nHost: a\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String targetOf(String url) {
        return url.replaceFirst("http://[^/]+", "");
    }

    private static Socket send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static int statusOf(Balancer balancer, String request) throws IOException {
        try (Socket socket = balancer.connect()) {
            return statusOf(send(socket, request));
        }
    }

    private static int statusOf(Socket socket) throws IOException {
        socket.getInputStream().skipNBytes("HTTP/1.1 ".length());
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(3), UTF_8));
    }

    private static List<Integer> statusesOf(List<String> urls) throws Exception {
        List<Callable<Integer>> calls = new ArrayList<>();
        urls.forEach(url -> calls.add(() -> Http.get(url).statusCode()));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAll(calls).stream().map(Future::resultNow).toList();
        }
    }

    private static void awaitUnready(Node bidder, String check) throws Exception {
        TestCluster.await(bidder.name() + " to fail " + check, PATIENCE, () -> statusOf(bidder, check) == 503);
    }

    /** Twice what HAProxy takes to see a change. */
    private static void awaitProbes() throws InterruptedException {
        Thread.sleep(1_200);
    }

    private static int statusOf(Node bidder, String check) throws Exception {
        return Http.get(bidder.url() + "/readyz/" + check).statusCode();
    }

    private int winsCharged() throws Exception {
        String url = nodes.file().withRole("ledger").getFirst().adminUrl() + "/v1/campaigns/sale/spend";
        String spend = Http.get(url, "Authorization", "Bearer " + nodes.file().adminToken())
                .body();
        return new ObjectMapper().readTree(spend).path("wins").asInt();
    }
}
