package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.node.config.BrokerConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** Each port between nodes, and each status or admin port, gets more idle connections than its process has files. */
class OpenFilesTest {
    private static final int FILES = 512;

    private static final String CAMPAIGN = """
            {"advertiser": "acme", "daily_budget": "50", "pacing": "asap", "bid_cpm": "2", "creatives": [{"id": "c", \
            "type": "banner", "sizes": ["300x250"], "markup": "<b>ad</b>", "domain": "acme.example"}]}""";

    private static final String REQUEST = """
            {"id": "1", "tmax": 500, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    private final List<Socket> crowd = new ArrayList<>();

    @AfterEach
    void leave() throws IOException {
        for (Socket socket : crowd) {
            socket.close();
        }
    }

    @Test
    void aCrowdWithNoKeyTakesNoNodesLastFileAndDelaysNoCut() throws Exception {
        try (var cluster =
                TestCluster.up("open-files", TestCluster.spec().regions(1).ledgers(3))) {
            LocalCluster nodes = cluster.nodes();
            FleetConfig fleet = FleetConfig.read(nodes.fleetFile());
            String bidUrl = nodes.file().withRole("bidder").getFirst().bidUrls().get("default");
            for (ClusterFile.Node node : nodes.file().nodes()) {
                String[] limit = {"prlimit", "--pid", String.valueOf(node.pid()), "--nofile=" + FILES + ":"};
                assertThat(new ProcessBuilder(limit).start().waitFor()).isZero();
                crowd(node, URI.create(node.url()).getPort());
            }
            for (LedgerConfig ledger : fleet.ledgers()) {
                crowd(nodes.file().node(ledger.name()), ledger.raftPort());
                crowd(nodes.file().node(ledger.name()), ledger.linkPort());
            }
            for (BrokerConfig broker : fleet.brokers()) {
                crowd(nodes.file().node(broker.name()), broker.linkPort());
            }

            // A restarted node needs new connections to every kind of port.
            String restarted = fleet.ledgers().getLast().name();
            nodes.kill(restarted);
            nodes.start(restarted);
            nodes.awaitReady(restarted);
            assertThat(write(nodes, "PUT", CAMPAIGN)).isEqualTo(201);
            Http.win(Http.awaitBid(bidUrl, REQUEST), "1");

            ClusterFile.Node first = nodes.file().withRole("ledger").getFirst();
            crowd(first, URI.create(first.url()).getPort());
            long cutNanos = System.nanoTime();
            assertThat(write(nodes, "PATCH", "{\"status\": \"paused\"}")).isEqualTo(200);
            Thread.sleep(Duration.ofSeconds(2).minusNanos(System.nanoTime() - cutNanos));
            assertThat(Http.bid(bidUrl, REQUEST)).isEmpty();
            for (ClusterFile.Node node : nodes.file().nodes()) {
                assertThat(Http.get(node.url() + "/healthz").statusCode()).isEqualTo(200);
            }
        }
    }

    private void crowd(ClusterFile.Node node, int port) throws IOException {
        for (int i = 0; i < FILES; i++) {
            crowd.add(new Socket("127.0.0.1", port));
        }
        assertThat(new File("/proc/" + node.pid() + "/fd").list().length)
                .as("files of %s, after a crowd at port %d", node.name(), port)
                .isLessThan(FILES - 8);
    }

    private static int write(LocalCluster nodes, String method, String body) throws Exception {
        String url = nodes.file().withRole("ledger").getFirst().adminUrl() + "/v1/campaigns/c";
        return Http.send(HttpRequest.newBuilder(URI.create(url))
                        .header("Authorization", "Bearer " + nodes.file().adminToken())
                        .method(method, HttpRequest.BodyPublishers.ofString(body)))
                .statusCode();
    }
}
