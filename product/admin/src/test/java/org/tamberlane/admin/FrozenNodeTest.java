package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.cli.BiddingCommand;
import org.tamberlane.admin.cli.CampaignsCommand;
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
    void anImportStillWaitsSecondsForANodeThatFreezesAsItIsSent() throws IOException {
        nodes.first.shardOf("a").beforeCatchUp = this::freezeFirst;
        long startNanos = System.nanoTime();

        assertThat(importAt(nodes.first, nodes.second)).isZero();

        Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
        expectToFail(() -> assertThat(took).isLessThan(Duration.ofSeconds(3)));
    }

    @Test
    void anImportEndsIfItsNodeFreezesInMidAnswer() throws IOException {
        nodes.first.shardOf("a").beforeSubmit = _ -> freezeFirst();

        assertThat(importAt(nodes.first, nodes.second)).isNotZero();
    }

    @Test
    void anImportGoesOnToAnotherNodeIfItsOwnFreezesBeforeAnswering() throws IOException {
        nodes.first.shardOf("a").beforeCatchUp = this::freezeFirst;

        assertThat(importAt(nodes.first, nodes.second)).isZero();

        nodes.second.get("/v1/campaigns/a").expect(200);
    }

    @Test
    void afterARefusalAnImportIsNotSentToAFrozenNode() throws IOException {
        nodes.first.shards.forEach(shard -> shard.hasMajority = false);
        try (var frozen = new TestApi(dir)) {
            var sent = new CompletableFuture<Boolean>();
            frozen.awake = awake;
            frozen.serve("/v1/campaigns", _ -> {
                sent.complete(true);
                awake.join();
            });

            assertThat(importAt(nodes.first, frozen, nodes.second)).isZero();

            assertThat(sent).isNotDone();
        }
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

    private void freezeFirst() {
        nodes.first.awake = awake;
        awake.join();
    }

    private int importAt(TestApi... apis) throws IOException {
        Path file = Files.writeString(dir.resolve("new.jsonl"), campaign("a").toString());
        return new CommandLine(new CampaignsCommand())
                .setExecutionExceptionHandler((_, _, _) -> 1)
                .execute("import", file.toString(), "--url", urls(apis), "--token", TestApi.token("write"));
    }

    private static String urls(TestApi... apis) {
        return Arrays.stream(apis).map(api -> api.uri("/").toString()).collect(Collectors.joining(","));
    }
}
