package org.tamberlane.system.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile.Node;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Edits at a follower that has lost its link to the leader, and so knows nothing of a new campaign. */
class LostLeaderTest {
    private static final String CAMPAIGN = """
            {"advertiser": "acme", "daily_budget": "500", "bid_cpm": "2.50", "pacing": "asap", \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "acme.example"}]}""";
    private static final String REQUEST = """
            {"id": "r", "tmax": 5000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}], "site": {"domain": "a.example"}}""";

    @Test
    void aPauseIsPassedOnAndABulkEditIsRefusedForThatReason() throws Exception {
        try (var cluster =
                TestCluster.up("lost-leader", TestCluster.spec().regions(1).rtt("0"))) {
            List<Node> nodes = cluster.nodes().file().nodes();
            Node leader = cluster.leader();
            Node follower = nodes.stream()
                    .filter(node -> node.adminUrl() != null && !node.equals(leader))
                    .findFirst()
                    .orElseThrow();
            String bidUrl = nodes.stream()
                    .map(Node::bidUrls)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseThrow()
                    .getOrDefault("default", "");
            cluster.nodes().cut(leader.name(), follower.name(), false);
            assertThat(send(cluster, leader, "PUT", "/sale", CAMPAIGN).statusCode())
                    .isEqualTo(201);
            Http.awaitBid(bidUrl, REQUEST);

            var bulk = send(cluster, follower, "PATCH", "", "{\"id\": \"sale\", \"daily_budget\": 1}");
            var pause = send(cluster, follower, "PATCH", "/sale", "{\"status\": \"paused\"}");

            assertThat(bulk.body()).contains("503", "this node can't reach the leader");
            assertThat(pause.statusCode()).as(pause.body()).isEqualTo(200);
            Thread.sleep(Duration.ofSeconds(2));
            assertThat(Http.bid(bidUrl, REQUEST)).isEmpty();
        }
    }

    private static HttpResponse<String> send(TestCluster cluster, Node node, String method, String path, String body)
            throws Exception {
        return Http.send(HttpRequest.newBuilder(URI.create(node.adminUrl() + "/v1/campaigns" + path))
                .header("Authorization", "Bearer " + cluster.nodes().file().adminToken())
                .header("Content-Type", "application/x-ndjson")
                .method(method, HttpRequest.BodyPublishers.ofString(body)));
    }
}
