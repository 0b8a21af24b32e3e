package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.Terms;
import org.tamberlane.ledger.folder.DataDir;

/** Two of five nodes lose their disks. The oldest block is unreadable at the others for a while, so neither can finish. */
@Tag("cluster")
class LostDisksTest {
    private static final String[] ALL = {"a", "b", "c", "d", "e"};
    private static final int SHARD = Terms.shardOf("sale", TestFleet.SHARDS);
    private static final String SPEND = "/v1/campaigns/sale/spend";

    @TempDir
    private Path folder;

    @Test
    void aNodeServesWhileItFetchesOldWinsAndNeverPassesForTheirCopy() throws Exception {
        try (var fleet = new TestFleet(folder, ALL);
                var broker = new WinSender(fleet.config())) {
            fleet.longGapBytes = 1_000;
            for (String name : ALL) {
                fleet.onDisk(name, "init");
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            fleet.json("a", "PUT", "/v1/campaigns/sale", LedgerTest.CAMPAIGN);
            String date = get(fleet, "a", SPEND).getFirst().path("day").asText();
            int day = (int) LocalDate.parse(date).toEpochDay();
            broker.deliver(SHARD, day, 0, 3_000);
            dropTheRaftLogs(fleet);
            flipAByte(fleet, "a", "b", "c", "d");

            loseDisk(fleet, "e");
            broker.deliver(SHARD, day, 3_000, 3_100);
            assertRefusesOldWins(fleet, "e");
            loseDisk(fleet, "d");
            broker.deliver(SHARD, day, 2_900, 3_200);
            fleet.stop("e");
            fleet.start("e");
            fleet.awaitReady(ALL);

            for (String name : List.of("d", "e")) {
                assertRefusesOldWins(fleet, name);
                assertThatThrownBy(() -> fleet.call(name, "GET", Wholeness.PATH, ""))
                        .hasMessageContaining("has yet to fetch");
                assertThat(get(fleet, name, SPEND + "?day=" + date)
                                .getFirst()
                                .path("wins")
                                .asInt())
                        .isEqualTo(3_200);
            }
            await().atMost(TestFleet.PATIENCE)
                    .untilAsserted(() -> assertThat(fleet.through("a", "members")
                                    .lines()
                                    .filter(line -> line.endsWith("refilling or catching up"))
                                    .map(line -> line.strip().substring(0, 1)))
                            .containsExactly("d", "e"));
            // Only two of the four that would stay have the wins, even if the leader is one of the others.
            await().atMost(TestFleet.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                if (fleet.shard("e", SHARD).log().leadingTerm().isEmpty()) {
                    fleet.shard("e", SHARD).askToLead();
                }
                assertThatThrownBy(() ->
                                fleet.shard("e", SHARD).log().changeMembers(Set.of(ALL), Set.of("b", "c", "d", "e")))
                        .hasMessageContaining("only [b, c] answer and have caught up");
            });
            broker.deliver(SHARD, day, 3_200, 3_300);

            flipAByte(fleet, "a", "b", "c");
            List<JsonNode> wins = get(fleet, "a", "/v1/wins");
            assertThat(wins.stream().map(win -> win.path("bid_id")).distinct()).hasSize(3_300);
            for (String name : List.of("d", "e")) {
                await().atMost(TestFleet.PATIENCE)
                        .until(fleet.shard(name, SHARD).books()::isWhole);
                assertThat(get(fleet, name, "/v1/wins")).isEqualTo(wins);
                await().atMost(TestFleet.PATIENCE).untilAsserted(() -> fleet.call(name, "GET", Wholeness.PATH, ""));
            }
        }
    }

    /** So that an empty disk gets a snapshot, as in a ledger that has run for a while. */
    private void dropTheRaftLogs(TestFleet fleet) throws Exception {
        String backup = folder.resolve("ledger.backup").toString();
        fleet.through("a", "backup", backup);
        fleet.stop(ALL);
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", backup);
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
    }

    private void assertRefusesOldWins(TestFleet fleet, String name) {
        for (String path : List.of("/v1/wins", "/v1/ledger/backup")) {
            await().atMost(TestFleet.PATIENCE)
                    .untilAsserted(() -> assertThatThrownBy(() -> get(fleet, name, path))
                            .hasMessageContainingAll("503", "older wins"));
        }
    }

    private static void loseDisk(TestFleet fleet, String name) throws IOException {
        fleet.stop(name);
        fleet.wipe(name);
        fleet.start(name);
        fleet.awaitReady(ALL);
    }

    private static void flipAByte(TestFleet fleet, String... names) throws IOException {
        for (String name : names) {
            Path wins = new DataDir(fleet.config().ledger(name).dataDir()).wins(SHARD);
            try (var file =
                    new RandomAccessFile(wins.resolve("0".repeat(19) + ".wins").toFile(), "rw")) {
                int first = file.read();
                file.seek(0);
                file.write(~first);
            }
        }
    }

    private static List<JsonNode> get(TestFleet fleet, String name, String path) throws Exception {
        return fleet.json(name, "GET", path, "");
    }
}
