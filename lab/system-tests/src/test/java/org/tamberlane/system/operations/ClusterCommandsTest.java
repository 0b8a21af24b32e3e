package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

class ClusterCommandsTest {
    private static final String CAMPAIGN = """
            {"id": "sale", "advertiser": "acme", "daily_budget": "5000", "pacing": "asap", "bid_cpm": "2", \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "a.example"}]}
            """;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Test
    void aClusterIsCutHealedAndStartedAgainWithItsData() throws Exception {
        try (TestCluster cluster =
                TestCluster.up("commands", TestCluster.spec().regions(2).ledgers(1))) {
            LocalCluster nodes = cluster.nodes();
            AdminClient.of(nodes.file()).write("POST", "/v1/campaigns", CAMPAIGN);

            cluster.tamberlane("cluster", "partition", "us-west");
            TestCluster.await("the cut to be felt", PATIENCE, () -> !nodes.isReady("us-west-bidder-1"));
            assertThat(cluster.tamberlane("cluster", "status").text())
                    .containsPattern("us-west-bidder-1 .*unready.*cut off");
            cluster.tamberlane("cluster", "heal");
            nodes.awaitReady();

            nodes.kill("us-west-broker-1");
            assertThat(cluster.tamberlane("cluster", "start", "us-west-broker-1")
                            .text())
                    .contains("process "
                            + nodes.process("us-west-broker-1").orElseThrow().pid());

            cluster.tamberlane("cluster", "down");
            assertThat(nodes.file().nodes())
                    .allMatch(node -> nodes.process(node.name()).isEmpty());
            assertThat(cluster.tamberlane("cluster", "up", "--regions", "3").text())
                    .contains("was made with --regions 2");

            Matcher curl = Pattern.compile("curl -si '(.*?)' .* -d '(.*)'")
                    .matcher(cluster.tamberlane("cluster", "up").text());
            assertThat(curl.find()).isTrue();
            TestCluster.await(
                    "a bid for the campaign from before",
                    PATIENCE,
                    () -> Http.post(curl.group(1), curl.group(2)).body().contains("\"sale\""));
        }
    }
}
