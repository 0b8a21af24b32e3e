package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.consensus.storage.ShardFolder;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.folder.DataDir;

/** An operator's slips with {@code ledger init} and {@code ledger restore}. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class OtherHistoryTest {
    private static final String[] ALL = {"a", "b", "c"};
    private static final String FOREIGN = "another founding, restore or backup";

    private TestFleet fleet;
    private Path folder;

    @BeforeEach
    void found(@TempDir Path temporary) throws Exception {
        folder = temporary;
        fleet = new TestFleet(folder, ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "init");
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
    }

    @AfterEach
    void stop() throws IOException {
        fleet.close();
    }

    @Test
    void aNodeThatIsRestoredOrFoundedInALiveClusterStops() throws Exception {
        String backup = backUp("backup");
        create("after-the-backup");
        fleet.stop("c");

        for (String[] slip : new String[][] {{"restore", backup}, {"init"}}) {
            fleet.wipe("c");
            fleet.onDisk("c", slip);
            fleet.start("c");
            assertThat(fleet.awaitFailure("c")).hasMessageContaining(FOREIGN);
        }

        fleet.wipe("c");
        fleet.start("c");
        fleet.awaitReady(ALL);
        for (String name : ALL) {
            assertThat(fleet.json(name, "GET", "/v1/campaigns/after-the-backup", ""))
                    .hasSize(1);
        }
    }

    @Test
    void aNodeWithAnotherBackupOrADiskFromBeforeTheRestoreStops() throws Exception {
        String older = backUp("older");
        create("between");
        String newer = backUp("newer");
        fleet.stop(ALL);
        Path disk = fleet.config().ledger("c").dataDir();
        Path oldDisk = Files.move(disk, folder.resolve("old-disk"));
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", name.equals("c") ? older : newer);
        }

        fleet.start(ALL);

        assertThat(fleet.awaitFailure("c")).hasMessageContaining(FOREIGN).hasMessageContaining("the backup of 2");
        assertThatThrownBy(() -> fleet.json("a", "GET", "/readyz", "")).hasMessageContaining("prepared to found");

        fleet.wipe("c");
        fleet.onDisk("c", "restore", newer);
        fleet.start("c");
        fleet.awaitReady(ALL);
        fleet.stop("c");
        fleet.wipe("c");
        Files.move(oldDisk, disk);
        fleet.start("c");

        assertThat(fleet.awaitFailure("c")).hasMessageContaining(FOREIGN);
        fleet.awaitReady("a", "b");
    }

    @Test
    void aDiskFromBeforeARestoreStopsThoughAnEarlierReleaseMadeBothLedgers() throws Exception {
        String backup = backUp("backup");
        stopAsAnEarlierRelease();
        Path disk = fleet.config().ledger("c").dataDir();
        Path oldDisk = Files.move(disk, folder.resolve("old-disk"));
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", backup);
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
        stopAsAnEarlierRelease();
        fleet.wipe("c");
        fleet.start(ALL);
        fleet.through("a", "vouch", "a", "--accept-loss");
        fleet.through("b", "vouch", "b", "--accept-loss");
        fleet.awaitReady(ALL);

        fleet.stop("c");
        fleet.wipe("c");
        Files.move(oldDisk, disk);
        fleet.start("c");

        assertThat(fleet.awaitFailure("c")).hasMessageContaining(FOREIGN).hasMessageContaining("or restored at ");
        fleet.awaitReady("a", "b");
    }

    /** It would stop within a second, unless its Raft port is cut off. Here nothing acts on its failure. */
    @Test
    void aNodeThatOutlivesItsLedgerPassesNoEditToTheNextOne() throws Exception {
        fleet.stop("a", "b");
        fleet.wipe("a", "b");
        for (String name : new String[] {"a", "b"}) {
            fleet.onDisk(name, "init");
            fleet.start(name);
            fleet.through(name, "vouch", name, "--accept-loss");
        }
        fleet.awaitReady("a", "b");
        var read = new EditCommand.Edit("test", List.of(CampaignWrite.read("any")));

        await().atMost(TestFleet.PATIENCE)
                .untilAsserted(
                        () -> assertThatThrownBy(() -> fleet.shard("c", 0).submit(read))
                                .hasMessageContaining("not known to have one history"));

        assertThat(fleet.awaitFailure("c")).hasMessageContaining(FOREIGN);
    }

    @Test
    void aBackupClaimsNoLaterTimeThanTheBooksHave() throws Exception {
        Instant takenAt = Backup.verify(Path.of(backUp("backup"))).takenAt();

        for (int shard = 0; shard < TestFleet.SHARDS; shard++) {
            long booksMillis =
                    fleet.shard("a", shard).read(books -> books.reports().wallMillis());
            assertThat(takenAt).isBeforeOrEqualTo(Instant.ofEpochMilli(booksMillis));
        }
    }

    /** Leaves disks that have no origin, and whose commit marks cover all so far. */
    private void stopAsAnEarlierRelease() throws IOException {
        long committed = fleet.shard("a", 0).log().committedIndex();
        for (String name : ALL) {
            var shard = new ShardFolder(new DataDir(fleet.config().ledger(name).dataDir()).log(), 0);
            await().atMost(TestFleet.PATIENCE)
                    .until(() -> shard.commitMark()
                            .read()
                            .filter(mark -> mark.getIndex() >= committed)
                            .isPresent());
        }
        fleet.stop(ALL);
        for (String name : ALL) {
            Files.delete(fleet.config().ledger(name).dataDir().resolve("origin"));
            Files.delete(fleet.config().ledger(name).dataDir().resolve("origin.copy"));
        }
    }

    private void create(String campaign) throws Exception {
        fleet.json("a", "PUT", "/v1/campaigns/" + campaign, LedgerTest.CAMPAIGN);
    }

    private String backUp(String name) throws Exception {
        String file = folder.resolve(name).toString();
        fleet.through("a", "backup", file);
        return file;
    }
}
