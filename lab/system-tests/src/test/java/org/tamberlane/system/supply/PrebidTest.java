package org.tamberlane.system.supply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Prebid.js renders our ads in Chromium, which reaches only loopback. A plain relay stands in for Prebid Server. */
class PrebidTest {
    private static final Path CHROMIUM = Path.of("/usr/bin/chromium");
    private static final String VERSION = "11.36.0";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Map<String, String> CREATIVES = Map.of(
            "banner", "'sizes':['300x250'],'markup':'<img src=SITE/ad.svg alt=banner onload=top.report(this.alt)>'",
            "native", "'assets':[{'type':'title','text':'native'}]",
            "video",
                    "'mimes':['video/webm'],'duration':1,'protocol':3,'markup':'<VAST><Ad><InLine><Creatives><Creative><Linear><MediaFiles>"
                            + "<MediaFile>SITE/ad.webm</MediaFile></MediaFiles></Linear></Creative></Creatives></InLine></Ad></VAST>'");
    private static final Map<String, String> IMPS = Map.of(
            "banner", "'w':300,'h':250",
            "native", "'request':{'assets':[{'id':1,'title':{'len':90}}]}",
            "video", "'mimes':['video/webm']");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html", "js", "text/javascript; charset=utf-8", "svg", "image/svg+xml", "webm", "video/webm");

    private final Map<String, byte[]> files = new ConcurrentHashMap<>();
    private final List<String> shown = new CopyOnWriteArrayList<>();
    private String bidUrl;

    @Test
    void aBannerANativeAdAndAVideoAreShownAndEachIsChargedOnce() throws Exception {
        assumeTrue(Files.isExecutable(CHROMIUM), "it needs Chromium: apt-get install chromium");
        Path dir = Files.createDirectories(Path.of("target/prebid").toAbsolutePath());
        files.put("/prebid.js", prebid(dir));
        files.put(
                "/index.html",
                "<!doctype html><body><script src=prebid.js></script><script src=page.js></script>".getBytes(UTF_8));
        files.put("/ad.svg", "<svg xmlns='http://www.w3.org/2000/svg' width='9' height='9'/>".getBytes(UTF_8));
        for (String script : List.of("/page.js", "/native.js")) {
            files.put(script, Files.readAllBytes(Path.of("src/test/resources/prebid" + script)));
        }

        Path exchanges = Files.writeString(
                dir.resolve("exchanges.yaml"), "[{name: prebid, profile: prebid-server, seat: tamberlane}]");
        HttpServer site = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
        String origin = "http://127.0.0.1:" + site.getAddress().getPort();
        try (TestCluster cluster = TestCluster.up(
                "prebid",
                TestCluster.spec()
                        .regions(1)
                        .rtt("0")
                        .winWindow(Duration.ofMinutes(5))
                        .exchanges(exchanges))) {
            AdminClient admin = AdminClient.of(cluster.nodes().file());
            bidUrl = cluster.nodes()
                    .file()
                    .withRole("bidder")
                    .getFirst()
                    .bidUrls()
                    .get("prebid");
            site.start();
            for (String type : CREATIVES.keySet()) {
                admin.write(
                        "POST",
                        "/v1/campaigns",
                        json(
                                "{'id':'%s','advertiser':'a','daily_budget':900,'bid_cpm':4,'pacing':'asap','creatives':[{'id':'c','domain':'a.example','secure':false,'type':'%<s',%s}]}\n"
                                        .formatted(type, CREATIVES.get(type).replace("SITE", origin))));
                Http.awaitBid(
                        bidUrl,
                        json("{'id':'r','tmax':5000,'imp':[{'id':'1','%s':{%s}}]}".formatted(type, IMPS.get(type))));
            }

            Process browser = start(
                    dir,
                    CHROMIUM.toString(),
                    "--headless",
                    "--no-sandbox",
                    "--disable-dev-shm-usage",
                    "--disable-background-networking",
                    "--no-proxy-server",
                    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                    "--enable-logging=stderr",
                    "--remote-debugging-port=0",
                    "--user-data-dir=" + Files.createTempDirectory(dir, "browser"),
                    origin + "/index.html?pbjs_debug=true");
            try {
                TestCluster.await("three ads; see " + dir.resolve("output.log"), PATIENCE, () -> shown.size() >= 3);
                assertThat(shown).containsExactlyInAnyOrderElementsOf(CREATIVES.keySet());
                TestCluster.await("three wins", PATIENCE, () -> wins(admin).size() >= 3);
            } finally {
                browser.descendants().forEach(ProcessHandle::destroyForcibly);
                browser.destroyForcibly().waitFor();
            }
            // A drain commits whatever notices are still on their way.
            cluster.succeed(
                    "cluster",
                    "stop",
                    cluster.nodes().file().withRole("bidder").getFirst().name());
            assertThat(wins(admin))
                    .map(win -> win.get("campaign").asText() + " "
                            + win.get("charged").asText())
                    .containsExactlyInAnyOrder("banner 0.004", "native 0.004", "video 0.004");
        } finally {
            site.stop(0);
        }
    }

    private void serve(HttpExchange call) throws IOException {
        try (call) {
            String path = call.getRequestURI().getPath();
            byte[] body = call.getRequestBody().readAllBytes();
            byte[] answer = {};
            if (path.equals("/auction")) {
                answer = Http.post(bidUrl, new String(body, UTF_8)).body().getBytes(UTF_8);
            } else if (path.equals("/shown")) {
                shown.add(new String(body, UTF_8));
            } else if (call.getRequestMethod().equals("PUT")) {
                files.put(path, body);
            } else if (files.containsKey(path)) {
                answer = files.get(path);
                call.getResponseHeaders().add("Content-Type", TYPES.get(path.substring(path.indexOf('.') + 1)));
            }
            call.sendResponseHeaders(200, answer.length);
            call.getResponseBody().write(answer);
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    /** The build with every module, from its npm package. */
    private static byte[] prebid(Path dir) throws Exception {
        String build = "package/dist/not-for-prod/prebid.js";
        String archive = "prebid.js-" + VERSION + ".tgz";
        if (!Files.exists(dir.resolve(archive))) {
            assumeTrue(start(dir, "sh", "-c", "command -v npm").waitFor() == 0, "it needs npm");
            assertThat(start(dir, "npm", "pack", "prebid.js@" + VERSION).waitFor())
                    .as("npm pack")
                    .isZero();
        }
        assertThat(start(dir, "tar", "xzf", archive, build).waitFor()).isZero();
        return Files.readAllBytes(dir.resolve(build));
    }

    private static Process start(Path dir, String... command) throws IOException {
        return new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("output.log").toFile())
                .start();
    }

    private static List<JsonNode> wins(AdminClient admin) throws IOException {
        return Json.MAPPER
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(admin.get("/v1/wins"))
                .readAll();
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
