package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.cli.BiddingCommand;
import picocli.CommandLine;

/** A command that was given only the address of a node which has lost its majority. */
class OtherNodesTest {
    private TestPair nodes;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        nodes = new TestPair(dir);
        nodes.cutOffFirst();
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void itTriesTheOthers() {
        assertThat(stopBidding(nodes.first.uri("/").toString())).isZero();
        assertThat(nodes.second.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    @Timeout(30)
    void itDoesNotWaitForAHungNode() {
        nodes.first.awake = new CompletableFuture<>();

        assertThat(stopBidding(nodes.first.uri("/") + "," + nodes.second.uri("/")))
                .isZero();

        assertThat(nodes.second.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    void itsTokenGoesToNoPlainAddressIfItCameThroughATunnel() {
        assertThat(stopBidding("http://localhost:" + nodes.first.uri("/").getPort()))
                .isNotZero();
        assertThat(nodes.second.shards).allMatch(shard -> shard.submitted.isEmpty());
    }

    @Test
    void onlyALedgerNodesOwnPageMayCallAnother() {
        nodes.second.put(campaign("a")).expect(201);
        String own = nodes.first.uri("").toString();
        for (String origin : List.of(own, "http://elsewhere.example")) {
            var answer = nodes.second.call("GET", "/v1/campaigns/a", "", "Origin", origin);
            assertThat(answer.response().headers().allValues("Access-Control-Allow-Origin"))
                    .isEqualTo(origin.equals(own) ? List.of(own) : List.of());
        }
    }

    private static int stopBidding(String url) {
        return new CommandLine(new BiddingCommand())
                .setExecutionExceptionHandler((_, _, _) -> 1)
                .execute("stop", "--url", url, "--token", TestApi.token("operate"));
    }
}
