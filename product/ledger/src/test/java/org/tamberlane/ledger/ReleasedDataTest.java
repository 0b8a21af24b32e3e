package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.campaign.json.Json;

/**
 * What the first release (commit 6ab5048) stored must open whole. Never make the archive again with a later version.
 *
 * <p>It holds the data folders of three ledger nodes that were killed after real bidding and edits, with wins and edits
 * both in their snapshots and in the log after those; a backup; and the API's answers just before the end. The nodes'
 * clocks were set to 2098, so that its day never ages out of the history.
 */
@Execution(ExecutionMode.CONCURRENT)
class ReleasedDataTest {
    private static final String[] ALL = {"us-east-ledger-1", "us-east-ledger-2", "us-east-ledger-3"};

    /** These fall as the old leases run out. */
    private static final List<String> PASSING_FIGURES = List.of("held", "limit");

    @TempDir
    private Path folder;

    private TestFleet fleet;

    @BeforeEach
    void unpack() throws IOException {
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("written-by-0.1.0.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        fleet = new TestFleet(folder, ALL);
    }

    @AfterEach
    void stop() throws IOException {
        fleet.close();
    }

    @Test
    void itsDataFoldersOpenWhole() throws Exception {
        startAndCompare();
    }

    @Test
    void itsBackupRestoresWhole() throws Exception {
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", folder.resolve("ledger.backup").toString());
        }
        startAndCompare();
    }

    private void startAndCompare() throws Exception {
        fleet.start(ALL);
        fleet.awaitReady(ALL);
        for (String report : List.of("campaigns", "spend", "wins", "budget-changes")) {
            List<JsonNode> released = Files.readAllLines(folder.resolve(report + ".jsonl")).stream()
                    .map(line -> lasting(Json.parseObject(line)))
                    .toList();
            for (String name : ALL) {
                assertThat(fleet.json(name, "GET", "/v1/" + report + "?format=jsonl", ""))
                        .as("%s at %s", report, name)
                        .map(ReleasedDataTest::lasting)
                        .isNotEmpty()
                        .containsExactlyElementsOf(released);
            }
        }
    }

    private static JsonNode lasting(JsonNode row) {
        return ((ObjectNode) row).remove(PASSING_FIGURES);
    }
}
