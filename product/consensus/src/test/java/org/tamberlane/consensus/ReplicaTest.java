package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.ALL;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.storage.CommitMark;
import org.tamberlane.consensus.storage.ShardFolder;

@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class ReplicaTest {
    /** Longer than a poll and several elections. */
    private static final Duration A_WHILE = Duration.ofSeconds(5);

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
    void aLeaderReplacesItsDamagedSnapshotAndTheFollowerKeepsNoFragments() throws Exception {
        cluster.snapshotEveryBytes = 4 << 20;
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        String follower = cluster.followers()[0];
        cluster.stop(follower);
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(500, 10_000);
            return files(cluster.leader(), "log_(inprogress_0|0-.*)").isEmpty();
        });
        await().until(() -> files(cluster.leader(), "snapshot\\.unfinished").isEmpty());
        for (Path snapshot : files(cluster.leader(), "snapshot\\.\\d+_\\d+")) {
            damage(snapshot, 20);
        }
        Path incoming = new ShardFolder(cluster.disk(follower), 0).incoming();
        Path fragment = Files.createFile(
                Files.createDirectories(incoming.resolve("snapshot-old")).resolve("part"));

        cluster.start(follower);

        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(500))
                .pollInSameThread()
                .until(() -> {
                    cluster.commit(1, 4);
                    return cluster.state(follower).restores() > 0;
                });
        cluster.assertNothingLost();
        assertThat(fragment).doesNotExist();
    }

    @Test
    void disksThatWereCopiedWithoutEmptyFoldersOpenAtNewAddresses() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.stop(ALL);
        for (String name : ALL) {
            Files.delete(new ShardFolder(cluster.disk(name), 0).snapshots());
            cluster.addMember(name);
        }

        cluster.start(ALL);

        assertThat(ALL).noneMatch(name -> Files.exists(cluster.disk(name).resolveSibling("damaged")));
        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    @Test
    void aFollowerThatNeedsADamagedLogFileCatchesUp() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        String follower = cluster.followers()[0];
        cluster.stop(follower);
        // Enough for some files to leave Ratis's cache, in parts that stay within its limit on pending writes.
        for (int part = 0; part < 5; part++) {
            cluster.commit(300, 50_000);
        }
        cluster.assertNothingLost();
        for (Path file : files(cluster.leader(), "log_\\d+-\\d+")) {
            damage(file, 1 << 20);
        }

        cluster.start(follower);
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(5, 4);
            return cluster.state(follower).all().size() > 1_500;
        });

        cluster.assertNothingLost();
    }

    @Test
    void replicasWithNoLeaderLearnWhetherTheyReachAMajority() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();

        cluster.stop("c", "d", "e");
        await().atMost(PATIENCE).until(() -> cluster.isCutOff("a") && cluster.isCutOff("b"));

        cluster.start("c");
        await().atMost(PATIENCE).until(() -> !cluster.isCutOff("a") && !cluster.isCutOff("b"));
    }

    @Test
    void aNewMemberThatIsDownIsRefusedAndKeepsNoLeaderFromHandingOver() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        cluster.addMember("f");
        cluster.stop("a");
        cluster.start("a");
        handOverTo("a");

        var change = new FutureTask<>(() -> {
            setMembersAt("a");
            return null;
        });
        Thread.startVirtualThread(change);

        assertThatThrownBy(() -> change.get(PATIENCE.toSeconds(), TimeUnit.SECONDS))
                .hasMessageContaining("can't reach f");
        handOverTo("b");
    }

    @Test
    void aNewMemberThatFallsSilentWhileItCatchesUpIsGivenUpByABusyLeader() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        cluster.addMember("f");
        cluster.stop("a");
        cluster.start("a", "f");
        cluster.log("f").shun(Long.MAX_VALUE, Duration.ofHours(1));
        handOverTo("a");

        var change = new FutureTask<>(() -> {
            setMembersAt("a");
            return null;
        });
        Thread.startVirtualThread(change);
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(1, 4);
            return change.isDone();
        });

        assertThatThrownBy(change::get).hasMessageContaining("f stopped answering");
        handOverTo("b");
    }

    @Test
    void aReplicaThatIsReplacedWhileItRunsStops() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        cluster.members.remove("e");
        cluster.addMember("f");
        cluster.stop("a");
        cluster.start("a", "f");

        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> {
            handOverTo("a");
            setMembersAt("a");
        });

        await().atMost(PATIENCE).until(() -> !cluster.failures.isEmpty());
        assertThat(cluster.failures.getFirst()).hasMessageContaining("a member");
    }

    @Test
    void aReplicaThatResignedRestsOnlyWhileAnotherCanLead() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        String first = cluster.leader();
        long term = cluster.log(first).term();
        cluster.log(first).resign(term, Duration.ofHours(1));
        await().atMost(PATIENCE).until(() -> cluster.log(cluster.leader()).term() > term);
        await().atMost(PATIENCE).until(() -> !cluster.log(first).isFitToLead());

        long last = cluster.log(cluster.leader()).term();
        for (String name : ALL) {
            cluster.log(name).resign(last, Duration.ofHours(1));
        }

        await().atMost(PATIENCE).until(() -> cluster.log(cluster.leader()).term() > last);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    @Test
    void aDamagedChecksumFileStopsNoReplica() throws Exception {
        cluster.snapshotEveryBytes = 100_000;
        cluster.found().start(ALL);
        String follower = cluster.followers()[0];
        for (boolean restarts : List.of(false, true)) {
            awaitSnapshots(follower);
            if (restarts) {
                cluster.stop(follower);
            }
            for (File checksum : checksums(follower)) {
                Files.writeString(checksum.toPath(), "not a checksum");
            }
            if (restarts) {
                cluster.start(follower);
            }
        }
        awaitSnapshots(follower);
        cluster.assertNothingLost();
    }

    private List<File> checksums(String replica) {
        return List.of(new ShardFolder(cluster.disk(replica), 0)
                .snapshots()
                .toFile()
                .listFiles((_, name) -> name.endsWith(".md5")));
    }

    private void awaitSnapshots(String replica) {
        Set<File> seen = new HashSet<>();
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(30, 4);
            seen.addAll(checksums(replica));
            return seen.size() > 4;
        });
        cluster.assertNothingLost();
    }

    @Test
    void emptyDisksNeverFoundACluster() throws Exception {
        cluster.start(ALL);

        assertNoLeaderForAWhile();
        assertThatThrownBy(() -> cluster.log("a").vouch()).hasMessageContaining("no log of its own");
    }

    @Test
    void aRolledBackDiskCannotElectALeaderThatLacksAcknowledgedEntries() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop("c", "d", "e");
        AutoCloseable rollBack = cluster.copyDisk("c");
        cluster.start("c", "d");
        cluster.assertNothingLost();
        cluster.stop("d");
        cluster.commit(100, 4);
        cluster.stop("a", "b", "c");
        rollBack.close();

        cluster.start("c", "d", "e");
        assertNoLeaderForAWhile();
        assertThat(cluster.log("c").awaitCurrent()).isCompletedExceptionally();

        cluster.start("a");
        assertThat(cluster.leader()).isEqualTo("a");
        cluster.assertNothingLost();
    }

    @Test
    void aReplicaReplaysWhatItKnewToBeCommittedWithoutALeader() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        Thread.sleep(2_100);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        List<Integer> committed = cluster.state("a").all();
        cluster.stop(ALL);

        cluster.start("a");

        await().until(() -> cluster.state("a").all().size() >= 10);
        assertThat(committed).startsWith(cluster.state("a").all().toArray(Integer[]::new));
        assertThat(cluster.leaderIfAny()).isNull();
    }

    @Test
    void oldEmptyAndDamagedDisksCatchUpUnderTheSameLeader() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        String follower = cluster.followers()[0];
        AutoCloseable rollBack = cluster.copyDisk(follower);
        cluster.commit(100, 4);
        cluster.assertNothingLost();

        cluster.stop(follower);
        rollBack.close();
        cluster.start(follower);
        cluster.assertNothingLost();

        cluster.stop(follower);
        cluster.wipe(follower);
        cluster.start(follower);
        cluster.assertNothingLost();

        cluster.stop(follower);
        for (Path segment : files(follower, "log_.*")) {
            damage(segment, 100);
        }
        cluster.start(follower);
        cluster.assertNothingLost();

        cluster.stop(follower);
        Files.writeString(files(follower, "raft-meta").getFirst(), "term=?");
        cluster.start(follower);
        cluster.assertNothingLost();
    }

    @Test
    void aDamagedSnapshotIsSetAsideAndReplacedByTheLeaders() throws Exception {
        cluster.snapshotEveryBytes = 4 << 20;
        cluster.found().start(ALL);
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(500, 10_000);
            return files(cluster.leader(), "log_(inprogress_0|0-.*)").isEmpty();
        });
        cluster.assertNothingLost();
        String follower = cluster.followers()[0];
        cluster.stop(follower);
        for (Path snapshot : files(follower, "snapshot\\.\\d+_\\d+")) {
            damage(snapshot, 20);
        }

        cluster.start(follower);
        cluster.commit(10, 4);

        cluster.assertNothingLost();
        assertThat(cluster.disk(follower).resolveSibling("damaged")).isNotEmptyDirectory();
        assertThat(cluster.state(follower).restores()).isPositive();
        cluster.stop(ALL);
        cluster.start(ALL);
        cluster.assertNothingLost();
    }

    @Test
    void aLogThatBreaksOffBeforeItsSnapshotIsRebuilt() throws Exception {
        cluster.snapshotEveryBytes = 100_000;
        cluster.found().start(ALL);
        cluster.commit(150, 4);
        cluster.assertNothingLost();
        String follower = cluster.followers()[0];
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> !files(follower, "snapshot\\.\\d+_\\d+").isEmpty());
        cluster.stop(follower);
        damage(files(follower, "log_(inprogress_0|0-.*)").getFirst(), 1_000);

        cluster.start(follower);
        cluster.commit(10, 4);

        cluster.assertNothingLost();
    }

    @Test
    void withTwoReplicasDownARestartWaitsUntilAnOperatorVouchesForTheDisk() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop("d", "e");
        cluster.commit(10, 4);
        cluster.stop("c");
        cluster.start("c");
        await().during(A_WHILE)
                .atMost(PATIENCE)
                .until(() -> cluster.log("c").status().stage() == Gate.Stage.POLLING);

        cluster.log("c").vouch();

        cluster.commit(10, 4);
        cluster.assertNothingLost();
    }

    /** Nothing on the copy, or at a peer in reach, shows that it is old. So the command needs --accept-loss. */
    @Test
    void anOldCopyCannotBeToldFromTheRealDiskAndSoCanBeVouchedFor() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop("a");
        AutoCloseable rollBack = cluster.copyDisk("a");
        cluster.start("a");
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop(ALL);
        rollBack.close();
        cluster.start("a");

        assertThatCode(() -> cluster.log("a").vouch()).doesNotThrowAnyException();
    }

    @Test
    void aLogThatIsDamagedPastItsCommitMarkCannotBeVouchedFor() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop(ALL);
        Files.deleteIfExists(new ShardFolder(cluster.disk("a"), 0).commitMark().file());
        Path open = files("a", "log_inprogress_.*").getFirst();
        byte[] bytes = Files.readAllBytes(open);
        bytes[20] ^= 1;
        Files.write(open, bytes);

        cluster.start("a");
        assertThatThrownBy(() -> cluster.log("a").vouch()).hasMessageContaining("log is damaged");

        cluster.start("b", "c", "d", "e");
        cluster.assertNothingLost();
    }

    @Test
    void aLogThatHasLostCommittedEntriesCannotBeVouchedFor() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(150, 4);
        CommitMark mark = new ShardFolder(cluster.disk("a"), 0).commitMark();
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(1, 4);
            return mark.read().filter(entry -> entry.getIndex() >= 150).isPresent();
        });
        cluster.stop(ALL);
        damage(
                files("a", "log_.*").stream()
                        .max(Comparator.comparingLong(file -> file.toFile().length()))
                        .orElseThrow(),
                1_000);

        for (int starts = 0; starts < 2; starts++) {
            cluster.start("a");
            assertThatThrownBy(() -> cluster.log("a").vouch())
                    .hasMessageMatching(".*(lost committed entries|no log of its own).*");
            cluster.stop("a");
        }

        cluster.start(ALL);
        cluster.assertNothingLost();
        cluster.stop(ALL);
        cluster.start("a");
        cluster.log("a").vouch();
    }

    @Test
    void aMemberIsReplacedAndLeadershipHandedToIt() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.stop("e");
        cluster.members.remove("e");
        cluster.addMember("f");
        for (String name : List.of("a", "b", "c", "d")) {
            cluster.stop(name);
            cluster.start(name);
        }
        cluster.start("f");
        // Three can elect a leader while the fourth still polls, and its fence may then depose that leader.
        await().atMost(PATIENCE)
                .until(() -> Stream.of("a", "b", "c", "d")
                        .allMatch(name -> cluster.log(name).stage() == Gate.Stage.OPEN));
        cluster.commit(10, 4);

        setMembersAtWhoeverLeads();
        cluster.assertNothingLost();
        handOverTo("f");

        cluster.commit(10, 4);
        cluster.assertNothingLost();
        assertThat(cluster.log("a").status().members()).containsExactly("a", "b", "c", "d", "f");
    }

    /** The real leader does not know f, so f gets only the entries that the test sends, and then silence. */
    @Test
    void aMemberListFromBeforeAReplicaJoinedDoesNotStopItsRefill() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
        cluster.addMember("f");
        cluster.start("f");
        ReplicatedLog<Integer> log = cluster.log("f");
        await().atMost(PATIENCE).until(() -> log.stage() == Gate.Stage.CATCHING_UP);
        cluster.stop(ALL);

        try (var leader = new Puppet(cluster, "b", "f")) {
            assertThat(leader.appendMembers(100, null, 1, ALL)).succeedsWithin(PATIENCE);
            assertThat(log.members()).containsExactly(ALL);
            // Its election time-out has passed once it has given up the leader.
            await().atMost(PATIENCE).during(Duration.ofSeconds(1)).until(() -> log.leader() == null);
            assertThat(leader.append(100, TermIndex.valueOf(1, 0), -1, 10)).succeedsWithin(PATIENCE);
            assertThat(log.isAlive()).isTrue();
            assertThat(cluster.failures).isEmpty();
        }
    }

    @Test
    void aLoneReplicaAnswersNoReadFromPartOfItsLog() throws Exception {
        cluster.members.keySet().retainAll(List.of("a"));
        cluster.found().start("a");
        for (int commits = 1; commits <= 3; commits++) {
            cluster.commit(1, 4);
            cluster.stop("a");
            cluster.start("a");

            long startNanos = System.nanoTime();
            while (cluster.log("a")
                    .awaitCurrent()
                    .handle((_, failure) -> failure != null)
                    .get()) {
                assertThat(System.nanoTime() - startNanos).isLessThan(PATIENCE.toNanos());
            }
            assertThat(cluster.state("a").all()).hasSize(commits);
        }
    }

    @Test
    void anEntryMadeForAnotherTermIsVoid() throws Exception {
        cluster.found().start(ALL);
        ReplicatedLog<Integer> log = cluster.log(cluster.leader());

        assertThat(log.append(log.status().term() - 1, new byte[] {9, 9, 9, 9}))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(IOException.class);

        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    @Test
    void anErrorThatStopsRaftsApplyingThreadIsReported() throws Exception {
        cluster.snapshotEveryBytes = 1;
        cluster.members.keySet().retainAll(List.of("a"));
        cluster.found().start("a");
        cluster.state("a").failsSnapshots = true;

        cluster.commit(1, 4);

        await().atMost(PATIENCE).until(() -> !cluster.failures.isEmpty());
        assertThat(cluster.failures.getFirst()).hasMessageContaining("Raft stopped");
    }

    @Test
    void aFollowerThatCannotReadItsLeadersSnapshotStopsAndSaysWhy() throws Exception {
        cluster.snapshotEveryBytes = 4 << 20;
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        String follower = cluster.followers()[0];
        cluster.stop(follower);
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(500, 10_000);
            return files(cluster.leader(), "log_(inprogress_0|0-.*)").isEmpty();
        });

        cluster.start(follower);
        cluster.state(follower).mayRestore = CompletableFuture.failedFuture(new IOException("run a later version"));

        await().atMost(Duration.ofSeconds(30)).until(() -> !cluster.failures.isEmpty());
        assertThat(cluster.failures.getFirst()).hasMessageContaining("run a later version");
    }

    @Test
    void aSnapshotThatDoesNotReadBackIsDroppedAndTheLogKept() throws Exception {
        cluster.snapshotEveryBytes = 50_000;
        cluster.found().start(ALL);
        cluster.state("a").snapshotsAreUnreadable = true;
        await().atMost(PATIENCE).pollInSameThread().until(() -> {
            cluster.commit(20, 4);
            return cluster.state("a").checks.get() >= 3;
        });
        cluster.assertNothingLost();

        assertThat(files("a", "snapshot\\.\\d+_\\d+")).isEmpty();
        cluster.stop("a");
        cluster.start("a");
        cluster.assertNothingLost();
    }

    @Test
    void aShunnedLeaderCommitsNothingAndTheNextDoes() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        ReplicatedLog<Integer> leader = cluster.log(cluster.leader());
        long term = leader.status().term();
        Stream.of(cluster.followers()).forEach(name -> cluster.log(name).shun(term, PATIENCE));

        cluster.commit(1, 4);

        assertThat(cluster.log(cluster.leader()).status().term()).isGreaterThan(term);
        cluster.assertNothingLost();
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoReadForItselfOrAFollower() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        ReplicatedLog<Integer> leader = cluster.log(cluster.leader());
        String[] followers = cluster.followers();
        long term = leader.term();

        Stream.of(followers).skip(1).forEach(name -> cluster.log(name).shun(term, PATIENCE));
        var own = leader.awaitCurrent();
        var neighbours = cluster.log(followers[0]).awaitCurrent();

        // Either may succeed only by way of a later leader.
        for (var read : List.of(own, neighbours)) {
            assertThat(read.handle((_, failure) -> failure != null
                            || Stream.of(ALL).anyMatch(name -> cluster.log(name).term() > term)))
                    .succeedsWithin(PATIENCE)
                    .isEqualTo(true);
        }
    }

    @Test
    void everyReplicaIsToldOfANewLeader() throws Exception {
        cluster.found().start(ALL);
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        String leader = cluster.leader();
        String[] followers = cluster.followers();
        Set<String> told = ConcurrentHashMap.newKeySet();
        Stream.of(followers).forEach(name -> cluster.log(name).onNewLeader(() -> told.add(name)));

        cluster.stop(leader);

        await().atMost(PATIENCE).untilAsserted(() -> assertThat(told).containsExactlyInAnyOrder(followers));
    }

    @Test
    void aFounderThatLedWithOnlyItsOwnFirstEntryFollowsTheNextLeader() throws Exception {
        cluster.found();
        for (String name : ALL) {
            cluster.start(name);
            cluster.log(name).shun(Long.MAX_VALUE, PATIENCE);
        }
        String first = await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(5))
                .until(
                        () -> Stream.of(ALL)
                                .filter(name -> cluster.log(name).lastIndex() == 0)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
        long term = cluster.log(first).term();
        Stream.of(ALL)
                .filter(name -> !name.equals(first))
                .forEach(name -> cluster.log(name).shun(term, PATIENCE));

        cluster.commit(1, 4);

        // The next leader has committed another entry 0. Its heartbeat has a connection of its own, and comes first.
        String next = cluster.leader();
        long nextTerm = cluster.log(next).term();
        cluster.stop(next);
        cluster.log(first).shun(term, Duration.ZERO);
        try (var leader = new Puppet(cluster, next, first)) {
            leader.append(nextTerm, null, 0).get();
        }

        cluster.commit(1, 4);
        cluster.assertNothingLost();
    }

    /** A busy machine can cost a leader its office, and its successor may inherit the change. Any other failure counts. */
    private void setMembersAtWhoeverLeads() {
        await().atMost(PATIENCE)
                .pollInSameThread()
                .ignoreExceptionsMatching(failure -> failure.getCause() instanceof NotLeaderException
                        || failure.getCause() instanceof ReconfigurationInProgressException)
                .untilAsserted(() -> setMembersAt(cluster.leader()));
    }

    private void handOverTo(String successor) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> {
            cluster.log(cluster.leader()).handOver(successor);
            return cluster.leader().equals(successor);
        });
    }

    private void assertNoLeaderForAWhile() {
        await().during(A_WHILE)
                .atMost(A_WHILE.multipliedBy(2))
                .failFast(() -> cluster.leaderIfAny() != null)
                .until(() -> cluster.leaderIfAny() == null);
    }

    private List<Path> files(String replica, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.disk(replica))) {
            return paths.filter(path -> path.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }

    private static void damage(Path file, int position) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(position);
            bytes.writeLong(0x5555555555555555L);
        }
    }

    private void setMembersAt(String leader) throws Exception {
        cluster.log(leader).changeMembers(Set.copyOf(cluster.log(leader).members()), cluster.members.keySet());
    }
}
