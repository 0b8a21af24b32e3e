package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.escrow.Terms;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.shard.HostedShard;

@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class LedgerTest {
    private static final String[] ALL = {"a", "b", "c"};
    static final String CAMPAIGN = """
            {"advertiser": "acme", "daily_budget": "500", "bid_cpm": "2.50", "creatives":
             [{"id": "c1", "type": "banner", "sizes": ["300x250"], "markup": "<p>", "domain": "acme.example"}]}""";

    @TempDir
    private Path folder;

    private TestFleet fleet;
    private WinSender broker;
    private LocalDate day;

    @BeforeEach
    void foundAClusterWithOneCampaign() throws Exception {
        fleet = new TestFleet(folder, ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "init");
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
        fleet.json("a", "PUT", "/v1/campaigns/sale", CAMPAIGN);
        day = LocalDate.parse(
                get("b", "/v1/campaigns/sale/spend").getFirst().path("day").asText());
        broker = new WinSender(fleet.config());
    }

    @AfterEach
    void stop() throws Exception {
        broker.close();
        fleet.close();
    }

    @Test
    void everyReplicasWinsSumToItsSpendAfterRestartsAndALostWinLog() throws Exception {
        deliver(0, 20_000);
        for (String name : ALL) {
            fleet.stop(name);
            fleet.start(name);
            fleet.awaitReady(name);
        }
        deliver(19_000, 21_000);
        fleet.stop(ALL);
        fleet.wipe("c");
        try (var files = Files.list(new DataDir(fleet.config().ledger("b").dataDir()).wins(shard()))) {
            Files.delete(files.findFirst().orElseThrow());
        }
        assertThatThrownBy(() -> fleet.onDisk("a", "init")).hasMessageContaining("already holds a ledger");

        // Of three, the two with a log need each other and the third; an operator breaks that wait.
        fleet.start(ALL);
        assertThatThrownBy(() -> fleet.through("a", "vouch", "a")).hasMessageContaining("--accept-loss");
        fleet.through("a", "vouch", "a", "--accept-loss");
        fleet.through("b", "vouch", "b", "--accept-loss");

        fleet.awaitReady(ALL);
        assertWins(21_000, ALL);
    }

    @Test
    void aLateVouchIsNotTakenForALaterStart() throws Exception {
        fleet.stop(ALL);
        fleet.start("a");
        String vouch = "/v1/ledger/vouch?node=a&start="
                + get("a", "/v1/ledger/members").getFirst().path("start").asText();
        fleet.json("a", "POST", vouch, "");
        fleet.stop("a");
        fleet.start("a");

        assertThatThrownBy(() -> fleet.json("a", "POST", vouch, "")).hasMessageContainingAll("409", "has restarted");
        assertThatThrownBy(() -> fleet.json("a", "POST", "/v1/ledger/vouch?node=a", "", "Idempotency-Key", "k"))
                .hasMessageContainingAll("400", "start is required");
        assertThat(get("a", "/v1/ledger/members").getFirst().toString()).contains("waiting for its peers");
    }

    @Test
    void editsThatShareTheLeadersEntriesEachGetTheirOwnAnswer() throws Exception {
        List<Future<List<JsonNode>>> answers = new ArrayList<>();
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 60; i++) {
                String node = ALL[i % ALL.length];
                String path = "/v1/campaigns/c" + i;
                String patch = "{\"daily_budget\": " + (i + 1) + "}";
                answers.add(callers.submit(() -> {
                    fleet.json(node, "PUT", path, CAMPAIGN);
                    return fleet.json(node, "PATCH", path, patch);
                }));
            }
            deliver(0, 2_000);
        }

        for (int i = 0; i < answers.size(); i++) {
            JsonNode answer = answers.get(i).get().getFirst();
            assertThat(answer.path("daily_budget").asDouble()).isEqualTo(i + 1.0);
            assertThat(get("a", "/v1/campaigns/c" + i)).containsExactly(answer);
        }
        assertWins(2_000, ALL);
    }

    @Test
    void aWinLogFromAnotherRestoreOfTheSameBackupIsRepaired() throws Exception {
        deliver(0, 10);
        Path backup = folder.resolve("ledger.backup");
        fleet.through("a", "backup", backup.toString());
        restore(backup);
        deliver(50, 60);
        Map<Path, byte[]> foreign = new HashMap<>();
        fleet.stop(ALL);
        try (Stream<Path> files = Files.walk(fleet.config().ledger("c").dataDir())) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".wins")).toList()) {
                foreign.put(file, Files.readAllBytes(file));
            }
        }
        fleet.start(ALL);
        restore(backup);
        deliver(10, 20);
        List<JsonNode> wins = get("c", "/v1/wins");

        fleet.stop("c");
        for (var file : foreign.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        fleet.start("c");
        fleet.awaitReady(ALL);

        assertThat(foreign).isNotEmpty();
        assertThat(get("c", "/v1/wins")).hasSize(20).isEqualTo(wins);
    }

    private void restore(Path backup) throws Exception {
        fleet.stop(ALL);
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", backup.toString());
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
    }

    @Test
    void aRestoreHasTheBackupsWinsOnceAndStartsWithBiddingStopped() throws Exception {
        deliver(0, 3_000);
        Path backup = folder.resolve("ledger.backup");
        fleet.through("b", "backup", backup.toString());
        String withinBackup = lastCursor();
        deliver(3_000, 3_100);
        String pastBackup = lastCursor();
        deliver(3_100, 4_000);
        fleet.stop(ALL);
        fleet.wipe(ALL);
        Path cutShort = Files.write(folder.resolve("short"), Arrays.copyOf(Files.readAllBytes(backup), 5_000));
        assertThatThrownBy(() -> fleet.onDisk("a", "restore", cutShort.toString()))
                .hasMessageContaining("backup");

        assertThat(fleet.onDisk("a", "restore", backup.toString())).contains("Lost: every win and edit from");
        fleet.onDisk("b", "restore", backup.toString());
        fleet.onDisk("c", "restore", backup.toString());
        fleet.start(ALL);
        fleet.awaitReady(ALL);
        deliver(2_000, 3_500);
        // With no log to replay, this replica needs the leader's snapshot and then the wins behind it.
        fleet.stop("c");
        fleet.wipe("c");
        fleet.start("c");

        fleet.awaitReady(ALL);
        assertWins(3_500, ALL);
        assertThat(get("a", "/v1/wins?after=" + withinBackup)).hasSize(500);
        assertThat(get("c", "/v1/wins?after=" + lastCursor())).isEmpty();
        assertThatThrownBy(() -> get("a", "/v1/wins?after=" + pastBackup)).hasMessageContainingAll("410", "restored");
        assertThat(get("c", "/v1/bidding").getFirst().path("enabled").toString())
                .isEqualTo("false");
    }

    @Test
    void aMemberIsReplacedOnlyOnceTheLeaderKnowsTheNewOne() throws Exception {
        deliver(0, 1_000);
        assertThatThrownBy(() -> fleet.through("a", "replace", "c", "d")).hasMessageContaining("does not list d");
        assertThatThrownBy(() -> fleet.through("a", "replace", "x", "d")).hasMessageContaining("not a member");
        assertThatThrownBy(() -> fleet.through("a", "replace", "x", "b")).hasMessageContaining("not a member");
        assertThatThrownBy(() -> fleet.through("a", "replace", "b", "b")).hasMessageContaining("itself");
        fleet.stop(ALL);
        fleet.describe("a", "b", "d");
        fleet.start("a", "b", "d");
        fleet.through("a", "vouch", "a", "--accept-loss");
        fleet.through("b", "vouch", "b", "--accept-loss");
        fleet.awaitReady("a", "b");

        fleet.through("a", "replace", "c", "d");

        fleet.awaitReady("d");
        assertWins(1_000, "d");
        assertThat(fleet.through("d", "members")).contains("  d ", "leader").doesNotContain("  c ");
        fleet.stop("b");
        fleet.start("b");
        fleet.awaitReady("b");
        for (String name : List.of("a", "b", "d")) {
            assertThat(fleet.through(name, "replace", "c", "d")).contains("has replaced");
        }
        assertThatThrownBy(() -> fleet.through("a", "replace", "c", "b")).hasMessageContaining("not a member");
    }

    @Test
    void aMemberIsRemovedOnlyIfAMajorityOfTheRestAnswers() throws Exception {
        deliver(0, 100);
        fleet.stop("c");
        assertThatThrownBy(() -> fleet.through("a", "remove", "b")).hasMessageContaining("without a majority");
        assertThatThrownBy(() -> fleet.through("a", "remove", "x")).hasMessageContaining("not a member");

        fleet.through("a", "remove", "c");
        fleet.through("a", "remove", "c");
        fleet.through("b", "remove", "b");

        assertThat(fleet.through("a", "members")).contains("  a ").doesNotContain("  b ", "  c ");
        assertWins(100, "a");
        assertThatThrownBy(() -> fleet.through("a", "remove", "a")).hasMessageContaining("the last member");
    }

    @Test
    void aMemberThatReportsAnOldListOfMembersIsNoMajority() throws Exception {
        var lone =
                new BooksSettings(300_000, 3_600_000, 77, TestFleet.SHARDS, BooksSettings.DEFAULT.winRetentionMillis());
        var report = new TimeCommand.WallTime("a", System.currentTimeMillis(), List.of("a"), lone);

        for (int round = 0; round < 20; round++) {
            for (String name : ALL) {
                HostedShard shard = fleet.shard(name, 0);
                byte[] body = shard.books().encode(List.of(report));
                shard.answer(new PeerCall(0, PeerCall.Kind.SUBMIT, 0, body, Origin.BLANK));
                BooksSettings inForce =
                        shard.read(books -> books.state().timeline().settings());
                assertThat(inForce.historyDays()).isNotEqualTo(lone.historyDays());
            }
            Thread.sleep(50);
        }
    }

    private String lastCursor() throws Exception {
        return get("b", "/v1/wins").getLast().path("cursor").asText();
    }

    private void deliver(long fromNumber, long toNumber) {
        broker.deliver(shard(), (int) day.toEpochDay(), fromNumber, toNumber);
    }

    private void assertWins(int count, String... replicas) throws Exception {
        BigDecimal cost = BigDecimal.valueOf(count * WinSender.COST_NANO_USD, 9);
        for (String name : replicas) {
            List<JsonNode> wins = get(name, "/v1/wins");
            JsonNode spend = get(name, "/v1/campaigns/sale/spend?day=" + day).getFirst();
            assertThat(wins.stream().map(win -> win.path("bid_id")).distinct().count())
                    .isEqualTo(count);
            assertThat(spend.path("wins").asInt()).isEqualTo(wins.size()).isEqualTo(count);
            assertThat(wins.stream().map(LedgerTest::charged).reduce(BigDecimal.ZERO, BigDecimal::add))
                    .isEqualByComparingTo(charged(spend))
                    .isEqualByComparingTo(cost);
        }
    }

    private List<JsonNode> get(String name, String path) throws Exception {
        return fleet.json(name, "GET", path, "");
    }

    private static int shard() {
        return Terms.shardOf("sale", TestFleet.SHARDS);
    }

    private static BigDecimal charged(JsonNode row) {
        return new BigDecimal(row.path("charged").asText());
    }
}
