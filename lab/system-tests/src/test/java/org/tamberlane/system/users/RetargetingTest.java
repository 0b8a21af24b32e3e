package org.tamberlane.system.users;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** A shop's visitor is retargeted in another region than the one that the browser called. */
class RetargetingTest {
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final Duration PROMISE = Duration.ofSeconds(5);

    /** The ids that the exchange has been told. */
    private final BlockingQueue<String> matched = new LinkedBlockingQueue<>();

    private volatile String pixel = "";
    private Shop shop;

    @Test
    void chromiumsVisitBringsARetargetingBidButNoneAfterAnOptOutOrAnErasure(@TempDir Path dir) throws Exception {
        assumeTrue(DRIVER.canExecute(), "it needs Chromium: apt-get install chromium-driver");
        HttpServer sites = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sites.createContext("/", this::serve);
        sites.start();
        int port = sites.getAddress().getPort();
        Path exchanges = Files.writeString(
                dir.resolve("exchanges.yaml"),
                "[{name: default, sync_url: 'http://ssp.example:" + port + "/match?${TAMBERLANE_USER_ID}'}]");
        ChromeDriver browser = chromium();
        try (var cluster = TestCluster.up(
                "retargeting",
                TestCluster.spec()
                        .regions(2)
                        .ledgers(1)
                        .shards(2)
                        .exchanges(exchanges)
                        .profiles(List.of()))) {
            shop = new Shop(cluster);
            pixel = shop.succeed("PUT", "/v1/audiences/visitors", "{'advertiser': 'of-again', 'member_ttl': '30d'}")
                    .get("pixel_url")
                    .asText();
            shop.putPlain();
            shop.put("again", 5, "'targeting': {'properties': ['again.example'], 'audiences': ['visitors']}");
            shop.put("first", 5, "'targeting': {'properties': ['first.example'], 'blocked_audiences': ['visitors']}");
            cluster.succeed(
                    "audiences",
                    "add",
                    "visitors",
                    Files.writeString(dir.resolve("ids"), "ann\n").toString());
            shop.assertTellsApart("again", 0, "ann", "bob");
            shop.assertTellsApart("again", 1, "ann", "bob");

            String page = "http://shop.example:" + port + "/?us_privacy=";
            browser.get(page + "1YYN");
            assertThat(browser.getTitle()).isEqualTo("done");
            assertThat(matched).as("syncs after an opt-out").isEmpty();

            browser.get(page + "1YNN");
            String id = matched.poll(Shop.PATIENCE.toSeconds(), TimeUnit.SECONDS);
            TestCluster.await(
                    "the retargeting bid", PROMISE, () -> bidderFor(id, "1YNN").equals("again"));
            assertNotRetargeted(id, "1YYN");
            assertThat(consolesRow(browser)).contains("visitors of-again 2 30d");

            shop.succeed("DELETE", "/v1/users/" + id, "");
            browser.get(page + "1YYN");
            Thread.sleep(Shop.PROMISE);
            assertNotRetargeted(id, "1YNN");

            rebuildTheStoreBehindAPartition(id);
            browser.get(page + "1YNN");
            assertThat(matched.poll(Shop.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isEqualTo(id);
            TestCluster.await(
                    "a later visit's bid",
                    Shop.PATIENCE,
                    () -> bidderFor(id, "1YNN").equals("again"));
            assertNoFileHas(id);
        } finally {
            browser.quit();
            sites.stop(0);
        }
    }

    /** The blocking campaign may never bid for a member that the region has yet to hear of. */
    private void rebuildTheStoreBehindAPartition(String erased) throws Exception {
        LocalCluster nodes = shop.cluster().nodes();
        nodes.cut("us-west-profiles-1", "ledger", false);
        shop.succeed("POST", "/v1/audiences/visitors/members", "cat");
        Thread.sleep(Shop.PROMISE);
        shop.assertRefused(1, "first", "cat");
        nodes.kill("us-west-profiles-1");
        nodes.heal();
        nodes.start("us-west-profiles-1");
        shop.assertTellsApart("first", 1, "bob", "cat");
        shop.assertTellsApart("again", 1, "ann", erased);
    }

    private String consolesRow(ChromeDriver browser) {
        ClusterFile file = shop.cluster().nodes().file();
        browser.get(file.withRole("ledger").getFirst().adminUrl() + "/#token=" + file.adminToken());
        browser.manage().timeouts().implicitlyWait(Shop.PATIENCE);
        browser.findElement(By.xpath("//main//h1[.='Fleet']"));
        browser.findElement(By.linkText("Audiences")).click();
        assertThat(browser.findElement(By.cssSelector("tbody input")).getDomProperty("value"))
                .contains(pixel);
        return browser.findElement(By.tagName("tbody")).getText();
    }

    private void assertNotRetargeted(String id, String usPrivacy) throws Exception {
        shop.awaitBid("again", 1, "again", "ann");
        for (int i = 0; i < 10; i++) {
            assertThat(bidderFor(id, usPrivacy)).isNotEqualTo("again");
        }
    }

    /** The campaign that bids on the exchange's request for that browser, if any. */
    private String bidderFor(String id, String usPrivacy) throws Exception {
        String url = shop.cluster()
                .nodes()
                .file()
                .withRole("bidder")
                .get(1)
                .bidUrls()
                .get("default");
        return Http.bid(url, """
                {"id": "r", "tmax": 2000, "site": {"domain": "again.example"}, "user": {"buyeruid": "%s"},
                 "regs": {"gdpr": 0, "us_privacy": "%s"}, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""".formatted(id, usPrivacy))
                .map(bid -> bid.get("cid").asText())
                .orElse("");
    }

    private void assertNoFileHas(String id) throws IOException {
        shop.cluster().nodes().killAll();
        try (Stream<Path> files = Files.walk(shop.cluster().nodes().dir())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, ISO_8859_1).contains(id))
                        .as("%s has a raw id", file)
                        .isFalse();
            }
        }
    }

    /** The shop's page, as the manual has it, and the exchange's match address. */
    private void serve(HttpExchange call) throws IOException {
        String query = call.getRequestURI().getRawQuery();
        if (call.getRequestURI().getPath().equals("/match")) {
            matched.add(query);
        }
        String sync = pixel.replaceFirst("/pixel/.*", "/sync/default");
        String page = """
                <!doctype html><body onload="document.title = 'done'">
                <img src="%s?%s" onerror="this.onerror = null; this.src = '%s?%s'">""".formatted(pixel, query, sync, query);
        try (call) {
            call.getResponseHeaders().set("Content-Type", "text/html");
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(page.getBytes(UTF_8));
        }
    }

    private static ChromeDriver chromium() {
        return new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        // Some builds block third-party cookies by default.
                        .setExperimentalOption(
                                "prefs",
                                Map.of("profile.cookie_controls_mode", 0, "profile.block_third_party_cookies", false))
                        .addArguments(
                                "--headless",
                                "--no-sandbox",
                                "--disable-dev-shm-usage",
                                "--disable-background-networking",
                                "--no-proxy-server",
                                "--window-size=1600,900",
                                "--host-resolver-rules=MAP *.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"));
    }
}
