package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.ALL;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.storage.ShardFolder;

/** Every replica finds the same thing on its disk, so no peer can make up for what one gives up. */
class SharedFaultTest {
    private static final String SNAPSHOT = "snapshot\\.\\d+_\\d+";
    private static final String CLOSED_SEGMENT = "log_\\d+-\\d+";

    private TestCluster cluster;

    @BeforeEach
    void create(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void logsOutliveTheirVotes() throws Exception {
        runAndStop();
        for (String name : ALL) {
            Files.write(root(name).resolve("current/raft-meta"), new byte[0]);
        }

        assertComesBackWhole();
        assertThat(ALL).noneMatch(name -> Files.exists(damaged(name)));
    }

    @Test
    void aReplicaThatLostItsVoteIsNoWitnessWhileAPeerThatMayHaveHadItIsSilent() throws Exception {
        runAndStop();
        Files.delete(root("a").resolve("current/raft-meta"));
        Files.delete(root("b").resolve("current/raft-meta"));

        cluster.start("a", "b", "c", "d");
        await().during(Duration.ofSeconds(5))
                .atMost(PATIENCE)
                .until(() -> Stream.of("a", "b", "c", "d")
                        .allMatch(name -> cluster.log(name).isPolling()));

        cluster.start("e");
        cluster.assertNothingLost();
    }

    @Test
    void ofADamagedSnapshotOnlyThatIsSetAside() throws Exception {
        runUntilTwoSnapshotsAndStop();
        for (String name : ALL) {
            Files.write(files(root(name), SNAPSHOT).getLast(), new byte[] {1});
        }

        assertComesBackWhole();
        for (String name : ALL) {
            assertThat(files(damaged(name), SNAPSHOT)).hasSize(1);
            assertThat(files(damaged(name), "log_.*")).isEmpty();
        }
    }

    @Test
    void aSnapshotIsFoundBetweenTheTwoRenamesOfAnInstall() throws Exception {
        runUntilTwoSnapshotsAndStop();
        for (String name : ALL) {
            Files.move(root(name).resolve("sm"), root(name).resolve("sm.tmp20270110-120000_000"));
        }

        assertComesBackWhole();
        assertThat(ALL).allMatch(name -> cluster.state(name).restores() > 0 && !Files.exists(damaged(name)));
    }

    /** Ratis trims a log from the newest file to the oldest, so a trim that breaks off leaves such a gap. */
    @Test
    void aGapThatTheSnapshotCoversCostsNothing() throws Exception {
        runAndStop();
        cluster.start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        cluster.stop(ALL);
        Path first = files(root("a"), CLOSED_SEGMENT).getFirst();
        byte[] entries = Files.readAllBytes(first);
        runUntilTwoSnapshotsAndStop();
        for (String name : ALL) {
            for (Path file : files(root(name), "log_" + (numberIn(first) + 1) + "-\\d+")) {
                Files.delete(file);
            }
            Files.write(root(name).resolve("current").resolve(first.getFileName()), entries);
        }

        assertComesBackWhole();
        assertThat(ALL).noneMatch(name -> Files.exists(damaged(name)));
    }

    /** As earlier releases set one aside after any failure of a start. */
    @Test
    void aSoundLogThatWasSetAsideIsTakenBackUnlessABetterHasBeenFetched() throws Exception {
        runAndStop();
        for (String name : ALL) {
            Path aside = Files.createDirectories(damaged(name).resolve("log-1"));
            Files.move(root(name), aside.resolve(root(name).getFileName()));
        }
        assertComesBackWhole();

        cluster.stop("a");
        Path old = Files.createDirectories(damaged("a").resolve("log-2"))
                .resolve(root("a").getFileName());
        Files.createDirectories(old);
        Files.createFile(old.resolve("witness"));
        Files.delete(root("a").resolve("witness"));
        cluster.start("a");
        cluster.assertNothingLost();
        assertThat(old).isEmptyDirectory();
    }

    @Test
    void replicasThatAllKnowOfALossGoOnOnlyOnAnOperatorsWord() throws Exception {
        runAndStop();
        long term = 0;
        for (String name : ALL) {
            term = Math.max(term, termOf(name));
        }
        for (String name : ALL) {
            // An entry that none of their logs reaches.
            new ShardFolder(cluster.disk(name), 0).commitMark().write(TermIndex.valueOf(term, 1_000));
        }

        cluster.start(ALL);
        await().atMost(PATIENCE)
                .until(() -> Stream.of(ALL).noneMatch(name -> cluster.log(name).isPolling()));
        assertThat(ALL).noneMatch(name -> cluster.log(name).hasCaughtUp());

        for (String name : ALL) {
            cluster.log(name).vouch();
        }
        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    /** Ratis keeps the whole open segment on the heap. */
    @Test
    void manySmallEntriesCloseASegment() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(3_000, 4);

        for (String name : ALL) {
            await().atMost(PATIENCE).pollInSameThread().ignoreExceptions().until(() -> {
                cluster.commit(1, 4);
                return files(root(name), "log_inprogress_\\d+").stream()
                        .anyMatch(open ->
                                numberIn(open) + 2_048 > cluster.log(name).lastIndex());
            });
        }
        cluster.stop(ALL);
        assertComesBackWhole();
    }

    private void runAndStop() throws IOException {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop(ALL);
    }

    /** Both are later than the start of the log's last file. */
    private void runUntilTwoSnapshotsAndStop() throws IOException {
        cluster.snapshotEveryBytes = 100_000;
        if (!Files.exists(root("a"))) {
            cluster.found();
        }
        cluster.start(ALL);
        await().atMost(PATIENCE).pollInSameThread().ignoreExceptions().until(() -> {
            cluster.commit(30, 4);
            for (String name : ALL) {
                List<Path> snapshots = files(root(name), SNAPSHOT);
                long opened = numberIn(files(root(name), "log_inprogress_\\d+").getFirst());
                if (snapshots.size() < 2 || numberIn(snapshots.getFirst()) < opened) {
                    return false;
                }
            }
            return true;
        });
        cluster.stop(ALL);
        cluster.snapshotEveryBytes = Long.MAX_VALUE;
    }

    private void assertComesBackWhole() throws IOException {
        cluster.start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    private Path root(String name) {
        return new ShardFolder(cluster.disk(name), 0).snapshots().getParent();
    }

    private long termOf(String name) throws IOException {
        var vote = new Properties();
        vote.load(new StringReader(Files.readString(root(name).resolve("current/raft-meta"))));
        return Long.parseLong(vote.getProperty("term"));
    }

    private Path damaged(String name) {
        return cluster.disk(name).resolveSibling("damaged");
    }

    private static List<Path> files(Path folder, String pattern) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(path -> path.getFileName().toString().matches(pattern))
                    .sorted(Comparator.comparingLong(SharedFaultTest::numberIn))
                    .toList();
        }
    }

    private static long numberIn(Path file) {
        return Long.parseLong(file.getFileName().toString().replaceAll(".*\\D", ""));
    }
}
