package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.cli.BiddingCommand;
import org.tamberlane.admin.cli.CampaignsCommand;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.http.OtherNodes;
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
    void portsThatWaitForARestartDoNotHideThoseInUse(@TempDir Path dir) throws IOException {
        String ledgers = """
                ledgers: [{name: ledger, region: east, host: 127.0.0.1, http_port: %d, link_port: 1, raft_port: 2},
                          {name: second, region: east, host: %s, http_port: %d, link_port: 3, raft_port: 4}]""";
        try (var node = new TestApi(dir, new Admission(), withLedgers(ledgers.formatted(10, "127.0.0.1", 20)))) {
            node.readFleet(dir, withLedgers(ledgers.formatted(10, "127.0.0.1", 21)));
            assertThat(listedBy(node)).isEqualTo("http://127.0.0.1:10 http://127.0.0.1:20 http://127.0.0.1:21");

            // Another's machine may have the old host by now, and must get no token.
            node.readFleet(dir, withLedgers(ledgers.formatted(10, "127.0.0.2", 21)));
            assertThat(listedBy(node)).isEqualTo("http://127.0.0.1:10 http://127.0.0.2:21");
        }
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
    @Timeout(30)
    void aLargeImportIsNotSentToAHungNode(@TempDir Path dir) throws IOException {
        var awake = new CompletableFuture<Boolean>();
        nodes.first.awake = awake;
        nodes.first.shards.forEach(shard -> shard.beforeSubmit = _ -> {});
        Path file = Files.writeString(dir.resolve("cut.jsonl"), campaign("a") + "\n".repeat(100_000));

        String urls = nodes.first.uri("/") + "," + nodes.second.uri("/");
        assertThat(new CommandLine(new CampaignsCommand())
                        .execute("import", file.toString(), "--url", urls, "--token", TestApi.token("write")))
                .isZero();

        nodes.second.get("/v1/campaigns/a").expect(200);
        awake.complete(true);
        nodes.first.get("/v1/campaigns/a").expect(404);
    }

    @Test
    @Timeout(30)
    void aLargeFileGoesOnFromANodeThatRefusedButNotFromOneThatFellOver(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("large.jsonl"), campaign("a") + "\n".repeat(100_000));
        var said = new StringWriter();
        String[] arguments = {
            "import",
            file.toString(),
            "--url",
            nodes.first.uri("/") + "," + nodes.second.uri("/"),
            "--token",
            TestApi.token("write")
        };
        var command = new CommandLine(new CampaignsCommand()).setErr(new PrintWriter(said, true));
        // So that the first node is the one that is found awake.
        var awake = new CompletableFuture<Boolean>();
        nodes.second.awake = awake;
        nodes.first.serve("/v1/campaigns", request -> {
            request.body().readAllBytes();
            awake.complete(true);
            request.hangUp();
        });

        assertThat(command.execute(arguments)).isNotZero();
        assertThat(said.toString()).contains("sent to no other node");
        nodes.second.get("/v1/campaigns/a").expect(404);

        nodes.first.serve("/v1/campaigns", request -> {
            request.body().readAllBytes();
            request.answerText(503, "busy");
        });
        assertThat(command.execute(arguments)).isZero();
        nodes.second.get("/v1/campaigns/a").expect(200);
    }

    @Test
    @Timeout(30)
    void itSaysThatAStopIsNotConfirmedAndGoesOnWaiting() {
        var awake = new CompletableFuture<Boolean>();
        nodes.second.awake = awake;
        var said = new StringWriter() {
            @Override
            public void flush() {
                awake.complete(true);
            }
        };

        assertThat(new CommandLine(new BiddingCommand())
                        .setErr(new PrintWriter(said, true))
                        .execute(
                                "stop", "--url", nodes.second.uri("/").toString(), "--token", TestApi.token("operate")))
                .isZero();

        assertThat(said.toString()).startsWith("The switch is not confirmed yet");
    }

    @Test
    void itsTokenGoesToNoPlainAddressIfItCameThroughATunnel() {
        assertThat(stopBidding("http://localhost:" + nodes.first.uri("/").getPort()))
                .isNotZero();
        assertThat(nodes.second.shards).allMatch(shard -> shard.submitted.isEmpty());
    }

    @Test
    void aPageElsewhereCanReadAnswersOnlyWithAToken() {
        nodes.second.put(campaign("a")).expect(201);
        String origin = "http://elsewhere.example";
        for (String token : List.of(TestApi.token("read"), "wrong")) {
            var answer = nodes.second.call(
                    "GET", "/v1/campaigns/a", "", "Origin", origin, "Authorization", "Bearer " + token);
            assertThat(answer.response().headers().allValues("Access-Control-Allow-Origin"))
                    .isEqualTo(token.equals("wrong") ? List.of() : List.of(origin));
        }
    }

    private static String withLedgers(String ledgers) {
        return TestApi.FLEET.replaceFirst("ledgers: .*", ledgers);
    }

    private static String listedBy(TestApi node) {
        return node.get("/v1/bidding")
                .response()
                .headers()
                .firstValue(OtherNodes.HEADER)
                .orElseThrow();
    }

    private static int stopBidding(String url) {
        return new CommandLine(new BiddingCommand())
                .setExecutionExceptionHandler((_, _, _) -> 1)
                .execute("stop", "--url", url, "--token", TestApi.token("operate"));
    }
}
