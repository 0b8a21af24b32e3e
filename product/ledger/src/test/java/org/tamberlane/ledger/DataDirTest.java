package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.setup.ConfigCommand;
import picocli.CommandLine;

/** What the operator's commands make of a node's data folder. */
class DataDirTest {
    private static final int NOBODY = 65_534;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"data", "data/a"})
    void whatRootPreparesBelongsToTheOwnerOfTheFolderOrOfItsParent(String existing) throws Exception {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "this needs root");
        Path owned = Files.createDirectories(folder.resolve(existing));
        Files.setAttribute(owned, "unix:uid", NOBODY);
        Path unrelated = Files.createFile(owned.resolve("unrelated"));

        try (var fleet = new TestFleet(folder, "a")) {
            fleet.onDisk("a", "init");
        }

        try (Stream<Path> files = Files.walk(owned)) {
            assertThat(files)
                    .contains(folder.resolve("data/a/layout"))
                    .allSatisfy(file -> assertThat(Files.getAttribute(file, "unix:uid"))
                            .as("%s", file)
                            .isEqualTo(file.equals(unrelated) ? 0 : NOBODY));
        }
    }

    @Test
    void configCheckRefusesAnotherNumberOfShardsThanTheFolderHas() throws Exception {
        try (var fleet = new TestFleet(folder, "a")) {
            assertThat(configCheck()).contains("is valid");
            assertThat(folder.resolve("data")).doesNotExist();
            fleet.onDisk("a", "init");
            assertThat(configCheck()).contains("is valid");

            changeShards();

            assertThat(configCheck())
                    .contains("shards: is 3", "was founded with 2")
                    .doesNotContain("format", "keygen");
            assertThat(configCheck("--name", "a")).contains("was founded with 2");
            assertThat(configCheck("--role", "broker")).contains("is valid");
        }
    }

    @Test
    void configCheckWarnsOfMoreNodesThanTheLedgerHasVotes() throws Exception {
        try (var fleet = new TestFleet(folder, "a")) {
            fleet.onDisk("a", "init");
            fleet.start("a");
            fleet.awaitReady("a");
            assertThat(configCheck()).contains("is valid");

            fleet.describe("a", "b", "c");

            assertThat(configCheck()).contains("ledgers: lists 3 nodes, and the ledger has 1: a.");
        }
    }

    @Test
    void initRefusesAClockOnAnotherDateAndChangesNothing() throws Exception {
        try (var fleet = new TestFleet(folder, "a")) {
            assertThatThrownBy(() -> fleet.onDisk("a", "init", "--date", "2020-02-02"))
                    .hasMessageContaining("not on 2020-02-02");
            assertThat(folder.resolve("data")).doesNotExist();
        }
    }

    private void changeShards() throws IOException {
        Path file = folder.resolve("fleet.yaml");
        Files.writeString(file, Files.readString(file).replace("shards: 2", "shards: 3"));
    }

    private String configCheck(String... options) {
        var text = new StringWriter();
        new CommandLine(new ConfigCommand())
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text))
                .execute(Stream.concat(Stream.of("check", folder + "/fleet.yaml"), Stream.of(options))
                        .toArray(String[]::new));
        return text.toString();
    }
}
