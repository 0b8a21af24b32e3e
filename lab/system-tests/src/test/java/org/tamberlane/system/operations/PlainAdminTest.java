package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** A ledger node that serves its admin API in clear on every address. */
class PlainAdminTest {
    private static final String CAMPAIGN = """
            {"advertiser": "acme", "daily_budget": "50", "pacing": "asap", "bid_cpm": "2", "creatives": [{"id": "c", \
            "type": "banner", "sizes": ["300x250"], "markup": "<b>ad</b>", "domain": "acme.example"}]}""";

    private static final String REQUEST = """
            {"id": "1", "tmax": 500, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    @Test
    void needsTheFlag() throws Exception {
        try (var cluster = TestCluster.up("plain-admin", Map.of(), "--regions=1", "--ledgers=1", "--rtt=0")) {
            LocalCluster nodes = cluster.nodes();
            ClusterFile.Node ledger = nodes.file().withRole("ledger").getFirst();
            String fleet = nodes.fleetFile().toString();
            assertThat(call(nodes, "PUT", CAMPAIGN)).startsWith("201");
            nodes.stop(ledger.name());
            Files.writeString(nodes.fleetFile(), "listen: 0.0.0.0\n", StandardOpenOption.APPEND);

            assertThat(TestCluster.run("config", "check", fleet).text())
                    .contains("warning: admin_https: ", "--admin-plain-http");
            TestCluster.Output refused = TestCluster.run("ledger", "--config", fleet, "--name", ledger.name());
            assertThat(refused.exitCode()).isOne();
            assertThat(refused.text()).contains("admin_https", "--admin-plain-http");

            Process flagged = startWithTheFlag(nodes, ledger.name());
            try {
                TestCluster.await("the flagged node", Duration.ofSeconds(60), () -> isReady(ledger));
                assertThat(call(nodes, "PATCH", "{\"daily_budget\": \"40\"}")).startsWith("200");
                Http.awaitBid(bidUrl(nodes), REQUEST);
            } finally {
                flagged.destroy();
                flagged.waitFor();
            }
        }
    }

    private static Process startWithTheFlag(LocalCluster nodes, String name) throws IOException {
        List<String> command = new ArrayList<>(List.of("../../bin/tamberlane", "ledger", "--admin-plain-http"));
        command.addAll(List.of("--config", nodes.fleetFile().toString(), "--name", name));
        Path log = nodes.dir().resolve("flagged.log");
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("TAMBERLANE_CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    private static boolean isReady(ClusterFile.Node node) throws InterruptedException {
        try {
            return Http.get(node.url() + "/readyz").statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    private static String bidUrl(LocalCluster nodes) {
        return nodes.file().withRole("bidder").getFirst().bidUrls().get("default");
    }

    private static String call(LocalCluster nodes, String method, String body) throws Exception {
        String url = nodes.file().withRole("ledger").getFirst().adminUrl() + "/v1/campaigns/c";
        var answer = Http.send(HttpRequest.newBuilder(URI.create(url))
                .header("Authorization", "Bearer " + nodes.file().adminToken())
                .method(method, HttpRequest.BodyPublishers.ofString(body)));
        return answer.statusCode() + " " + answer.body();
    }
}
