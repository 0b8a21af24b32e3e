package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.cli.BiddingCommand;
import org.tamberlane.admin.cli.CampaignsCommand;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;
import picocli.CommandLine;

/** Commands that meet a frozen node later than at their first call. Each would otherwise wait a minute or more. */
@Timeout(45)
class FrozenNodeTest {
    private final CompletableFuture<Boolean> awake = new CompletableFuture<>();
    private TestPair nodes;

    @TempDir
    private Path dir;

    @BeforeEach
    void start() throws IOException {
        nodes = new TestPair(dir);
    }

    @AfterEach
    void stop() {
        awake.complete(true);
        nodes.close();
    }

    @Test
    void anImportGoesOnToAnotherNodeIfItsOwnFreezesAsItIsSent() throws IOException {
        nodes.first.shardOf("a").beforeSubmit = _ -> freezeFirst();

        assertThat(importAt(nodes.first, nodes.second)).isZero();
        nodes.second.get("/v1/campaigns/a").expect(200);
    }

    @Test
    void aTinyImportEmbargoesItsCutsWhileItWaitsForALeader() throws IOException {
        nodes.second.awake = awake;
        nodes.first.reachable = List.of("second");
        MemoryShard shard = nodes.first.shardOf("a");
        List<List<String>> embargoed = new CopyOnWriteArrayList<>();
        shard.beforeCatchUp = () -> embargoed.add(List.copyOf(shard.held));

        assertThat(importAt(nodes.first)).isZero();

        assertThat(embargoed).isNotEmpty().containsOnly(List.of("a"));
    }

    @Test
    void aLargeImportEndsIfItsNodeFreezesInMidAnswer() throws IOException {
        nodes.second.awake = awake;
        nodes.first.shardOf("a").beforeSubmit = _ -> freezeFirst();

        assertThat(importAt(100_000, nodes.first, nodes.second)).isNotZero();
    }

    @Test
    void anExportGoesOnToAnotherNodeIfItsOwnFreezesAsItIsSent() {
        nodes.first.shardOf("a").beforeCatchUp = this::freezeFirst;

        assertThat(new CommandLine(new CampaignsCommand())
                        .execute("export", "--url", urls(nodes.first, nodes.second), "--token", TestApi.token("read")))
                .isZero();
    }

    @Test
    void afterARefusalAnImportDoesNotWaitForAFrozenNode() throws IOException {
        nodes.first.shards.forEach(shard -> shard.hasMajority = false);
        try (var frozen = new TestApi(dir)) {
            frozen.awake = awake;

            assertThat(importAt(nodes.first, frozen, nodes.second)).isZero();
            nodes.second.get("/v1/campaigns/a").expect(200);
        }
    }

    @Test
    void aStopReachesAllNodesUnderOneKeyThoughNoneAnswers() throws IOException {
        try (var third = new TestApi(dir)) {
            List<String> keys = new CopyOnWriteArrayList<>();
            var allHaveIt = new CompletableFuture<Boolean>();
            for (TestApi node : List.of(nodes.first, nodes.second, third)) {
                node.serve("/v1/bidding", request -> {
                    keys.add(request.header("Idempotency-Key").orElseThrow());
                    if (keys.size() == 3) {
                        allHaveIt.complete(true);
                    }
                    allHaveIt.join();
                    node.api.handle(request);
                });
            }

            assertThat(bidding("stop", nodes.first, nodes.second, third)).isZero();
            assertThat(Set.copyOf(keys)).hasSize(1);
        }
    }

    @Test
    void aStopOutlastsAnElectionThatAllNodesRefuseItFor() {
        for (TestApi node : List.of(nodes.first, nodes.second)) {
            MemoryShard shard = node.shards.getFirst();
            shard.beforeSubmit = _ -> {
                shard.beforeSubmit = _ -> {};
                throw new UnavailableException("there is no majority");
            };
        }

        assertThat(bidding("stop", nodes.first, nodes.second)).isZero();
    }

    @Test
    void aStartThatIsHeldUpUndoesNoStopAndIsNotSentAgain() {
        TestApi node = nodes.first;
        node.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        nodes.second.awake = awake;
        node.serve("/v1/bidding", request -> {
            if (request.method().equals("PUT")) {
                node.commit(new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true, 77));
            }
            node.api.handle(request);
        });

        assertThat(bidding("start", node)).isNotZero();
        assertThat(node.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    void anImportThatIsHeldUpUndoesNoCut() throws IOException {
        TestApi node = nodes.first;
        node.put(campaign("a").put("daily_budget", 50)).expect(201);
        nodes.second.awake = awake;
        node.serve("/v1/campaigns", request -> {
            if (request.path().equals("/v1/campaigns")) {
                node.patch("a", "{\"daily_budget\": 20}").expect(200);
            }
            node.api.handle(request);
        });

        assertThat(importAt(node)).isNotZero();
        assertThat(node.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("20.00");
    }

    @Test
    void aStopIsSentAgainToANodeThatRefusedWhileAnotherIsFrozen() {
        nodes.second.awake = awake;
        MemoryShard shard = nodes.first.shards.getFirst();
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            throw new UnavailableException("there is no majority");
        };

        assertThat(new CommandLine(new BiddingCommand())
                        .execute("stop", "--url", urls(nodes.first, nodes.second), "--token", TestApi.token("operate")))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "- {name: on-call, role: read, file: operate}"})
    void aStopGoesOnFromANodeThatDoesNotKnowItsTokenOrItsRole(String entry) throws IOException {
        nodes.changeFleetOf(nodes.first, "- {name: on-call, role: operate, file: operate}", entry);

        assertThat(bidding("stop", nodes.first)).isZero();
        assertThat(nodes.second.get("/v1/bidding").text("enabled")).isEqualTo("false");
    }

    @Test
    void soDoesALargeImport() throws IOException {
        nodes.changeFleetOf(nodes.first, "- {name: manager, role: write, file: write}", "");

        assertThat(importAt(100_000, nodes.first)).isZero();
        nodes.second.get("/v1/campaigns/a").expect(200);
    }

    @Test
    void aWrongTokenIsShownToEachNodeOnceAndDoesNotWaitForAFrozenOne() {
        var calls = new AtomicInteger();
        nodes.first.serve("/v1/bidding", request -> {
            calls.incrementAndGet();
            nodes.first.api.handle(request);
        });
        nodes.second.awake = awake;
        List<String> errors = new ArrayList<>();

        new CommandLine(new BiddingCommand())
                .setExecutionExceptionHandler((error, _, _) -> errors.add(error.getMessage()) ? 1 : 0)
                .execute("stop", "--url", urls(nodes.first), "--token", "wrong");

        assertThat(errors).singleElement().asString().contains("not one of the fleet's admin tokens");
        assertThat(calls).hasValue(1);
    }

    private void freezeFirst() {
        nodes.first.awake = awake;
        awake.join();
    }

    private static int bidding(String action, TestApi... apis) {
        return new CommandLine(new BiddingCommand())
                .setExecutionExceptionHandler((_, _, _) -> 1)
                .execute(action, "--url", urls(apis), "--token", TestApi.token("operate"));
    }

    private int importAt(TestApi... apis) throws IOException {
        return importAt(0, apis);
    }

    private int importAt(int blankLines, TestApi... apis) throws IOException {
        Path file = Files.writeString(dir.resolve("new.jsonl"), campaign("a") + "\n".repeat(blankLines));
        return new CommandLine(new CampaignsCommand())
                .setExecutionExceptionHandler((_, _, _) -> 1)
                .execute("import", file.toString(), "--url", urls(apis), "--token", TestApi.token("write"));
    }

    private static String urls(TestApi... apis) {
        return Arrays.stream(apis).map(api -> api.uri("/").toString()).collect(Collectors.joining(","));
    }
}
