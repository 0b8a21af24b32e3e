package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.Terms;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.folder.DataDir;

/** The history is the same on every replica, however it got there. */
@Tag("cluster")
class HistoryCopiesTest {
    private static final String[] ALL = {"a", "b", "c"};
    private static final int SHARD = Terms.shardOf("sale", TestFleet.SHARDS);
    private static final int EDITS = 30;

    @TempDir
    private Path folder;

    @Test
    void itSurvivesDamageABackupAndAnEmptyDisk() throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            for (String name : ALL) {
                fleet.onDisk(name, "init");
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            for (int edit = 1; edit <= EDITS; edit++) {
                fleet.json(ALL[edit % ALL.length], "PUT", "/v1/campaigns/sale", campaign(edit));
            }
            List<JsonNode> changes = changes(fleet, "a");
            assertThat(changes)
                    .filteredOn(line -> line.get("version").asInt() > 1)
                    .hasSize(2 * (EDITS - 1));
            assertThat(changes)
                    .filteredOn(line -> line.get("version").asInt() == 1)
                    .hasSize(8);
            assertThat(changes(fleet, "b")).isEqualTo(changes);

            byte[] sound = Files.readAllBytes(file(fleet, "b"));
            try (var file = new RandomAccessFile(file(fleet, "b").toFile(), "rw")) {
                file.write(new byte[200]);
                file.setLength(sound.length / 2);
            }
            assertThat(changes(fleet, "b")).isEqualTo(changes);
            assertThat(file(fleet, "b")).hasBinaryContent(sound);

            Path backup = folder.resolve("ledger.backup");
            fleet.through("c", "backup", backup.toString());
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                    .isEqualTo("rw-------");
            refusesWithout(backup, SHARD + "/history", _ -> new byte[0]);
            refusesWithout(backup, SHARD + "/books", bytes -> Arrays.copyOf(bytes, bytes.length - 1));
            fleet.stop(ALL);
            fleet.wipe(ALL);
            for (String name : ALL) {
                fleet.onDisk(name, "restore", backup.toString());
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            fleet.json("a", "PATCH", "/v1/campaigns/sale", "{\"status\": \"paused\"}");
            // With no log to replay, this replica needs the leader's snapshot and then the history behind it.
            fleet.stop("c");
            fleet.wipe("c");
            fleet.start("c");
            fleet.awaitReady(ALL);

            assertThat(changes(fleet, "a")).hasSize(changes.size() + 1).containsSequence(changes);
            assertThat(changes(fleet, "c")).isEqualTo(changes(fleet, "a"));
            assertThat(file(fleet, "c")).hasSameBinaryContentAs(file(fleet, "a"));
        }
    }

    /** The zip file's own checksums are right, so only reading its parts can tell. */
    private void refusesWithout(Path backup, String part, UnaryOperator<byte[]> spoil) throws IOException {
        Path spoilt = folder.resolve("spoilt.backup");
        try (var in = new ZipInputStream(Files.newInputStream(backup));
                var out = new ZipOutputStream(Files.newOutputStream(spoilt))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                out.putNextEntry(new ZipEntry(entry.getName()));
                out.write(entry.getName().equals(part) ? spoil.apply(in.readAllBytes()) : in.readAllBytes());
            }
        }
        assertThatThrownBy(() -> Backup.verify(spoilt)).hasMessageContaining("can't be read as a backup");
    }

    private static List<JsonNode> changes(TestFleet fleet, String name) throws Exception {
        return fleet.json(name, "GET", "/v1/changes", "");
    }

    private static Path file(TestFleet fleet, String name) throws IOException {
        try (var files = Files.list(new DataDir(fleet.config().ledger(name).dataDir()).history(SHARD))) {
            return files.findFirst().orElseThrow();
        }
    }

    private static String campaign(int edit) {
        return """
                {"advertiser": "acme", "daily_budget": %d, "bid_cpm": "2.50", "creatives":
                 [{"id": "c1", "type": "banner", "sizes": ["300x250"], "markup": "%s", "domain": "acme.example"}]}""".formatted(edit, "a".repeat(1_000 + edit));
    }
}
