package org.tamberlane.system.supply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.escrow.Terms;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Clicks and conversions on real processes, with two shards. */
@Execution(ExecutionMode.SAME_THREAD)
class ConversionsTest {
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String TAG =
            "<script src='http://ads.server.example:PORT/tag.js?cb=${TAMBERLANE_CACHEBUSTER}&site=${TAMBERLANE_PROPERTY}"
                    + "&consent=${GDPR_CONSENT_755}&id=${TAMBERLANE_CLICK_ID}&click=${TAMBERLANE_CLICK_PREFIX}'></script>";
    private static final String HOSTILE = "'></script><h1>hostile</h1>";

    private static TestCluster cluster;
    private static AdminClient admin;
    private static List<Node> bidders;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.up(
                "conversions",
                TestCluster.spec().regions(3).ledgers(3).shards(2).rtt("0").auctionLog());
        admin = AdminClient.of(cluster.nodes().file());
        bidders = cluster.nodes().file().withRole("bidder");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void chromiumShowsAnAdServersTagClicksThroughAndConvertsAndTheConsoleShowsThat() throws Exception {
        assumeTrue(DRIVER.canExecute(), "the console's test needs Chromium: apt-get install chromium-driver");
        HttpServer sites = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String port = String.valueOf(sites.getAddress().getPort());
        put("tagged", banner(TAG.replace("PORT", port)).put("secure", false));
        String adm = bid("tagged", "").get("adm").asText();
        sites.createContext("/", call -> serve(call, adm, port));
        sites.start();
        var browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        .addArguments(
                                "--headless",
                                "--no-sandbox",
                                "--disable-dev-shm-usage",
                                "--disable-background-networking",
                                "--no-proxy-server",
                                "--window-size=1600,900",
                                "--host-resolver-rules=MAP *.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"));
        try {
            browser.get("http://news.example:" + port + "/article");
            assertThat(browser.findElement(By.tagName("body")).getText()).isEqualTo("tagged.example " + HOSTILE);
            browser.findElement(By.tagName("a")).click();
            TestCluster.await("the conversion's answer", PATIENCE, () -> "204".equals(browser.getTitle()));
            assertThat(browser.getCurrentUrl()).startsWith("http://shop.acme.example:" + port + "/thanks?utm=ad&id=");
            TestCluster.await("the click", PATIENCE, () -> counts("tagged").equals("1 1 19.99"));

            ClusterFile file = cluster.nodes().file();
            browser.get(file.withRole("ledger").getFirst().adminUrl() + "/#token=" + file.adminToken());
            browser.manage().timeouts().implicitlyWait(PATIENCE);
            browser.findElement(By.xpath("//main//h1[.='Fleet']"));
            browser.findElement(By.linkText("Spend")).click();
            browser.findElement(By.name("group")).sendKeys("Creative");
            browser.findElement(By.name("advertiser")).sendKeys("tagged", Keys.ENTER);

            assertThat(Stream.of("Clicks", "Conversions", "Value")
                            .map(heading -> browser.findElement(By.xpath(
                                            "//tbody/tr[td[@data-heading='Creative']='c']/td[@data-heading='%s']"
                                                    .formatted(heading)))
                                    .getText()))
                    .containsExactly("1", "1", "$19.99");
        } finally {
            browser.quit();
            sites.stop(0);
        }
    }

    @Test
    void eachCallGetsItsAnswerAndOnlyAUsersOwnCounts() throws Exception {
        put("calls", banner("${TAMBERLANE_CLICK_PREFIX}"));
        JsonNode bid = bid("calls", "");
        String click = bid.get("adm").asText();
        String page = location(click + "https://evil.example/", "Sec-Purpose", "prefetch");
        assertThat(page).startsWith("https://acme.example/?bid=" + bid.get("id").asText() + "&id=");
        assertThat(location(click + "https%3A%2F%2Fads.server.example%2Fa", "Purpose", "preview"))
                .isEqualTo("https://ads.server.example/a");
        String url = conversionUrl(bidders.getLast(), idIn(page));
        assertThat(send("HEAD", url)).isEqualTo(204);
        assertThat(send("OPTIONS", url)).isEqualTo(204);
        assertThat(send("PUT", url)).isEqualTo(405);
        assertThat(send("GET", url + "?value=-1")).isEqualTo(400);
        assertThat(send("GET", url.substring(0, url.length() - 2))).isEqualTo(403);
        assertThat(send(
                        "GET",
                        conversionUrl(
                                bidders.getLast(),
                                idIn(location(
                                        bid("calls", ",\"test\":1").get("adm").asText())))))
                .isEqualTo(204);
        assertThat(counts("calls")).isEqualTo("0 0 0.00");

        put(
                "calls",
                json(
                        "{'id':'v','type':'video','mimes':['video/mp4'],'duration':5,'protocol':3,'vast_url':'https://a.example','domain':'a.example'}"));
        convert(url + "?value=2");
        List<String> trackers = Pattern.compile("http[^]]+/played/[^]]+")
                .matcher(Http.awaitBid(
                                bidUrl(),
                                json("{'id':'r','tmax':5000,'imp':[{'id':'1','video':{'mimes':['video/mp4']}}],'site':{'domain':'calls.example'}}")
                                        .toString())
                        .get("adm")
                        .asText())
                .results()
                .map(MatchResult::group)
                .toList();
        for (String tracker : trackers) {
            assertThat(send("GET", tracker)).isEqualTo(204);
            assertThat(send("GET", tracker.replace("/played/", "/conversion/"))).isEqualTo(403);
        }
        TestCluster.await(
                "the player's click",
                PATIENCE,
                () -> send("GET", trackers.getLast()) == 204 && counts("calls").equals("1 1 2.00"));
        assertThat(cluster.succeed("spend", "--advertiser", "calls", "--group-by", "creative,hour")
                        .replaceAll(" +", " "))
                .containsPattern("calls calls c .*Z .* 0 0 1 2.00\n")
                .containsPattern("calls calls v .*Z .* 0 1 0 0.00\n");
        TestCluster.await(
                "the auction log", PATIENCE, () -> loggedEvents().containsAll(List.of("start", "complete", "click")));
    }

    @Test
    void countsStayExactThroughALeadersDeathACutOffRegionAndAKilledBidder() throws Exception {
        List<String> campaigns = List.of("f0", "f1", "f2", "f3");
        assertThat(campaigns.stream().map(id -> Terms.shardOf(id, 2))).contains(0, 1);
        List<String> clicks = new ArrayList<>();
        for (String id : campaigns) {
            put(id, banner("${TAMBERLANE_CLICK_URL}"));
            for (int i = 0; i < 5; i++) {
                clicks.add(URI.create(bid(id, "").get("adm").asText()).getPath());
            }
        }
        LocalCluster nodes = cluster.nodes();
        Node victim = bidders.getLast();
        String leader = cluster.leader().name();

        play(clicks, "a", () -> nodes.kill(leader), () -> nodes.start(leader));
        nodes.awaitReady(leader);
        play(clicks, "b", () -> nodes.partition(victim.region()), nodes::heal);
        play(clicks, "c", () -> nodes.kill(victim.name()), () -> nodes.start(victim.name()));
        nodes.awaitReady();

        for (String id : campaigns) {
            TestCluster.await("the clicks of " + id, PATIENCE, () -> {
                for (String click : clicks) {
                    location(at(bidders.getFirst(), click));
                }
                return counts(id).startsWith("5 ");
            });
            assertThat(counts(id)).isEqualTo("5 15 22.50");
            assertThat(lines("/v1/events?campaign=" + id)).hasSize(20);
        }
    }

    /** Each ad is clicked and converts at two bidders, and the fault begins amid that. It lasts until every call has ended. */
    private static void play(List<String> clicks, String ref, Runnable begin, Runnable end) throws Exception {
        List<Callable<Boolean>> calls = new ArrayList<>();
        for (String click : clicks) {
            String id = idIn(location(at(bidders.getFirst(), click)));
            for (Node bidder : List.of(bidders.getFirst(), bidders.getLast())) {
                String url = conversionUrl(bidder, id) + "?value=1.5&ref=" + ref;
                calls.add(() -> send("GET", at(bidder, click)) == 302 && send("POST", url) == 204);
            }
        }
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Boolean>> before = calls.subList(0, calls.size() / 2).stream()
                    .map(senders::submit)
                    .toList();
            begin.run();
            List<Future<Boolean>> during = senders.invokeAll(calls.subList(calls.size() / 2, calls.size()));
            end.run();
            List<Future<Boolean>> all =
                    Stream.concat(before.stream(), during.stream()).toList();
            for (int i = 0; i < calls.size(); i += 2) {
                // One that was acknowledged is never sent again, so its loss would show.
                if (!all.get(i).get() && !all.get(i + 1).get()) {
                    TestCluster.await("a conversion's 204", PATIENCE, calls.get(i + 1));
                }
            }
        }
    }

    /** The publisher's page, the ad server's tag, and the advertiser's page, which asks until its conversion is saved. */
    private static void serve(HttpExchange call, String adm, String port) throws IOException {
        Map<String, String> query = new HashMap<>();
        for (String pair : String.valueOf(call.getRequestURI().getRawQuery()).split("&", -1)) {
            query.put(pair.split("=", 2)[0], URLDecoder.decode(pair.substring(pair.indexOf('=') + 1), UTF_8));
        }
        String body = switch (call.getRequestURI().getPath()) {
            case "/tag.js" ->
                "document.body.append(Object.assign(document.createElement('a'), %s))"
                        .formatted(Json.MAPPER
                                .createObjectNode()
                                .put("textContent", query.get("site") + " " + query.get("consent"))
                                .put(
                                        "href",
                                        query.get("click")
                                                + URLEncoder.encode(
                                                        "http://shop.acme.example:" + port + "/thanks?utm=ad&id="
                                                                + query.get("id"),
                                                        UTF_8)));
            case "/thanks" -> """
                <img src="ADDRESS?ref=1001&value=19.99"><script>
                const send = () => fetch("ADDRESS", {method: "POST", headers: {"X-Shop": "1"}, body: new URLSearchParams({ref: 1001, value: 19.99})})
                  .then((answer) => answer.status === 503 ? send() : document.title = answer.status);
                send()</script>""".replace("ADDRESS", conversionUrl(bidders.getLast(), query.get("id")));
            default -> "<!doctype html><body>" + adm;
        };
        try (call) {
            call.getResponseHeaders()
                    .set(
                            "Content-Type",
                            call.getRequestURI().getPath().endsWith(".js") ? "text/javascript" : "text/html");
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private static ObjectNode banner(String markup) {
        return json("{'id':'c','type':'banner','sizes':['7x9'],'domain':'acme.example','click_domains':['server.example'],"
                        + "'click_url':'https://acme.example/?bid=${TAMBERLANE_BID_ID}&id=${TAMBERLANE_CLICK_ID}'}")
                .put("markup", markup);
    }

    private static void put(String id, ObjectNode creative) throws IOException {
        ObjectNode campaign = json(
                "{'id':'ID','advertiser':'ID','daily_budget':'100','bid_cpm':'4','pacing':'asap','targeting':{'properties':['ID.example']}}"
                        .replace("ID", id));
        campaign.putArray("creatives").add(creative);
        admin.write("POST", "/v1/campaigns", campaign + "\n");
    }

    private static JsonNode bid(String campaign, String more) throws Exception {
        return Http.awaitBid(bidUrl(), """
            {"id":"r","tmax":5000,"imp":[{"id":"1","banner":{"w":7,"h":9}}],"site":{"domain":"%s.example"},"user":{"consent":"%s"}%s}""".formatted(campaign, HOSTILE, more));
    }

    private static void convert(String url) throws Exception {
        TestCluster.await("a conversion's 204", PATIENCE, () -> send("GET", url) == 204);
    }

    private static String counts(String campaign) throws IOException {
        JsonNode spend = lines("/v1/campaigns/" + campaign + "/spend").getFirst();
        return spend.get("clicks") + " " + spend.get("conversions") + " "
                + spend.get("conversion_value").asText();
    }

    private static List<JsonNode> lines(String path) throws IOException {
        try (InputStream body = admin.get(path)) {
            return Json.MAPPER
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(body)
                    .readAll();
        }
    }

    /** In the first bidder's finished files. */
    private static List<String> loggedEvents() throws IOException {
        List<String> events = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(Path.of(bidders.getFirst().auctionLogDir()), "*.jsonl.gz")) {
            for (Path file : files) {
                try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
                    Json.MAPPER
                            .readerFor(JsonNode.class)
                            .<JsonNode>readValues(in)
                            .forEachRemaining(
                                    line -> events.add(line.get("event").asText()));
                }
            }
        }
        return events;
    }

    /** Zero if the bidder is down. */
    private static int send(String method, String url) throws InterruptedException {
        try {
            return Http.send(
                            HttpRequest.newBuilder(URI.create(url)).method(method, HttpRequest.BodyPublishers.noBody()))
                    .statusCode();
        } catch (IOException _) {
            return 0;
        }
    }

    private static String location(String url, String... headers) throws Exception {
        return Http.get(url, headers).headers().firstValue("Location").orElseThrow();
    }

    private static String idIn(String page) {
        return page.substring(page.indexOf("&id=") + 4);
    }

    private static String conversionUrl(Node bidder, String id) {
        return at(bidder, "/conversion/" + id);
    }

    private static String at(Node bidder, String path) {
        return URI.create(bidder.bidUrls().get("default")).resolve(path).toString();
    }

    private static String bidUrl() {
        return bidders.getFirst().bidUrls().get("default");
    }

    private static ObjectNode json(String text) {
        return Json.parseObject(text.replace('\'', '"'));
    }
}
