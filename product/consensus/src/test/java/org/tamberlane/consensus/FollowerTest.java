package org.tamberlane.consensus;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.storage.ShardFolder;

/** One real replica, whose peers the test plays. */
@Tag("cluster")
class FollowerTest {
    private static final String SELF = "follower";
    private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";
    private static final String APPENDING = "RaftServerImpl.appendEntries";
    private static final Duration A_WHILE = Duration.ofMillis(500);

    private final CompletableFuture<Void> diskWakes = new CompletableFuture<>();
    private TestCluster cluster;
    private Puppet b;
    private Puppet c;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder);
        cluster.members.remove("a");
        cluster.addMember(SELF);
        Replica.found(cluster.disk(SELF), 1);
        startAlone();
    }

    @AfterEach
    void stop() {
        diskWakes.complete(null);
        CodeInjectionForTesting.remove(LOG_WRITER);
        CodeInjectionForTesting.remove(APPENDING);
        stopAlone();
    }

    /** The staged eviction wants the log's lock just as it is told to stop. */
    @Test
    void aStopDoesNotDeadlockWithAnEvictionFromTheCache() throws Exception {
        var log = (RaftLogBase) cluster.log(SELF).division().getRaftLog();
        var evicting = new CompletableFuture<Void>();
        var gotLock = new CompletableFuture<Boolean>();
        CacheEviction.stop(log);
        var staged = new AwaitToRun("staged", () -> {
            evicting.complete(null);
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
            gotLock.complete(CompletableFuture.supplyAsync(
                            () -> {
                                log.writeLock().close();
                                return true;
                            },
                            Thread.ofPlatform()::start)
                    .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                    .join());
        });
        CacheEviction.field(log).set(log, staged.start());
        await().atMost(PATIENCE).until(() -> {
            staged.signal();
            return evicting.isDone();
        });

        stopAlone();
        startAlone();

        assertThat(gotLock).isCompletedWithValue(true);
    }

    @Test
    void entriesThatAreSentAgainAreAcknowledgedOnlyOnceSynced() throws Exception {
        restartWithStalledDisk();
        var first = b.append(1, null, -1, 10, 11);
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).lastIndex() == 1);

        var again = b.append(1, null, -1, 10, 11);

        assertWaitsForDisk(again);
        assertSucceeds(first);
    }

    @Test
    void aDiskCountsAsHungOnlyWhileEntriesHaveLongWaitedForIt() throws Exception {
        restartWithStalledDisk();
        assertThat(cluster.log(SELF).diskHangs()).isFalse();

        var answer = b.append(1, null, -1, 10);
        await().atMost(PATIENCE).until(cluster.log(SELF)::diskHangs);

        assertWaitsForDisk(answer);
        assertThat(cluster.log(SELF).diskHangs()).isFalse();
    }

    @Test
    void entriesNeedASyncOfTheLogsFolderAndHeartbeatsDoNot() throws Exception {
        assertSucceeds(b.append(1, null, -1, 10));
        Path log = logFolder();
        Path aside = Files.move(log, log.resolveSibling("aside"));
        try {
            assertSucceeds(b.append(1, at(1, 0), -1));
            assertThatThrownBy(b.append(1, null, -1, 10)::join).hasMessageContaining("current");
        } finally {
            Files.move(aside, log);
        }
    }

    @Test
    void aReplicaThatCannotSaveALeadersTermStopsAndAcknowledgesNothing() throws Exception {
        Path obstacle = Files.createDirectories(logFolder().resolve("raft-meta.tmp/full"));
        assertThat(b.append(1, null, -1, 10)).failsWithin(PATIENCE);
        assertStopped();

        Files.delete(obstacle);
        Files.delete(obstacle.getParent());
        assertThat(b.append(1, null, -1, 10)).failsWithin(PATIENCE);
    }

    @Test
    void aReplicaThatCannotSaveAVoteStopsAndNeverGivesIt() throws Exception {
        Files.createDirectories(logFolder().resolve("raft-meta.tmp/full"));
        for (int asked = 0; asked < 2; asked++) {
            assertThatThrownBy(() -> b.getsVote(1, at(1, 0))).isInstanceOf(RuntimeException.class);
            assertStopped();
        }
    }

    @Test
    void aCandidateThatCannotSaveItsOwnVoteStops() throws Exception {
        assertSucceeds(b.appendMembers(1, null, 1, "b", "c", "d"));
        Files.createDirectories(logFolder().resolve("raft-meta.tmp/full"));
        assertSucceeds(b.appendMembers(1, at(1, 0), 1, SELF));
        assertStopped();
    }

    @Test
    void aReplicaThatCannotSaveItsMembersStops() throws Exception {
        Files.createDirectories(logFolder().resolve("raft-meta.conf.tmp/full"));
        assertSucceeds(b.appendMembers(1, null, 1, SELF, "b", "c"));
        var _ = b.append(1, at(1, 0), 0);
        assertStopped();
    }

    @Test
    void aReplicaThatCannotSaveItsFenceStops() throws Exception {
        Files.createDirectory(logFolder().resolveSibling("fence-7"));
        // A probe is a pre-vote for an impossible term, and its last entry's term is the fence.
        assertThatThrownBy(() -> b.getsPreVote(-1, at(7, 0))).isInstanceOf(RuntimeException.class);
        assertStopped();
    }

    /** As a candidate does whose election a vote for another overtakes. */
    @Test
    void aLateSaveUndoesNeitherATermNorAVote() throws Exception {
        assertThat(b.getsVote(5, at(1, 0))).isTrue();
        RaftLog log = cluster.log(SELF).division().getRaftLog();
        log.persistMetadata(RaftStorageMetadata.valueOf(5, null));
        log.persistMetadata(RaftStorageMetadata.valueOf(4, RaftPeerId.valueOf(SELF)));

        stopAlone();
        startAlone();
        assertThat(cluster.log(SELF).term()).isEqualTo(5);
        assertThat(c.getsVote(5, at(1, 0))).isFalse();
    }

    /** Ratis never ends a hand-over whose call throws at once. */
    @Test
    void aHandOverToAPeerThatIsDownIsRefusedWithoutAnException() throws Exception {
        var request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setReplyId(RaftPeerId.valueOf("b").toByteString()))
                .build();
        var calls = cluster.log(SELF).division().getRaftServer().getServerRpc();

        assertThat(calls.startLeaderElection(request).getServerReply().getSuccess())
                .isFalse();
    }

    @Test
    void aReplicaStandsAgainOnceItsLogListsIt() throws Exception {
        assertSucceeds(b.appendMembers(1, null, 1, "b", "c", "d"));
        // Its election time-out has passed once it has given up the leader.
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).leader() == null);
        assertSucceeds(b.appendMembers(1, at(1, 0), 1, SELF));

        await().atMost(PATIENCE).until(() -> cluster.log(SELF).electedTerm().isPresent());
        assertThat(cluster.failures).isEmpty();
    }

    @Test
    void aSlowWriteIsRemembered() throws Exception {
        restartWithStalledDisk();
        var reply = b.append(1, null, -1, 10);
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).lastIndex() == 0);

        assertWaitsForDisk(reply);

        assertThat(cluster.log(SELF).lastWrite()).isGreaterThan(A_WHILE.dividedBy(2));
    }

    @Test
    void whatWasSyncedBeforeATruncationDoesNotVouchForItsReplacement() throws Exception {
        assertSucceeds(b.append(1, null, -1, 10, 11, 12, 13));
        restartWithStalledDisk();
        var _ = c.append(2, at(1, 0), -1, 21);
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).lastIndex() == 1);

        assertWaitsForDisk(c.append(2, at(1, 0), -1, 21));
    }

    /** After kill -9 it may be in the page cache alone. */
    @Test
    void theLogThatAReplicaFindsIsSyncedBeforeItIsCounted(@TempDir Path folder) throws Exception {
        assertSucceeds(b.append(1, null, -1, 10));
        stopAlone();

        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            startAlone();
            recording.dump(folder.resolve("syncs.jfr"));
        }

        assertThat(RecordingFile.readAllEvents(folder.resolve("syncs.jfr")))
                .map(event -> String.valueOf(event.getString("path")))
                .anyMatch(path -> path.startsWith(cluster.disk(SELF).toString()) && path.endsWith("log_inprogress_0"));
    }

    @Test
    void entriesAreNotAcknowledgedToALeaderWhoseTermEndedMeanwhile() throws Exception {
        restartWithStalledDisk();
        var late = b.append(1, null, -1, 10);
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).lastIndex() == 0);
        assertSucceeds(c.append(2, null, -1));

        diskWakes.complete(null);

        assertThat(late.get().getResult()).isEqualTo(NOT_LEADER);
    }

    /** Each new term would depose the leader that the others have found. */
    @Test
    void aCandidateWhoseLogHangsGivesUpAndRaisesNoMoreTerms() throws Exception {
        restartWithStalledDisk();
        await().atMost(PATIENCE).until(() -> {
            var _ = b.append(1, null, -1, 10);
            if (cluster.log(SELF).lastIndex() == 0) {
                cluster.log(SELF).standInFor("b");
            }
            return cluster.log(SELF).term() > 1;
        });

        await().atMost(PATIENCE).until(() -> {
            long term = cluster.log(SELF).term();
            Thread.sleep(A_WHILE.multipliedBy(4));
            return cluster.log(SELF).term() == term;
        });
    }

    @Test
    void aSnapshotReplacesALongerLogThatDivergesFromIt() throws Exception {
        assertSucceeds(b.append(1, null, -1, 10, 11, 12, 13, 14));

        assertThat(c.install(2, at(2, 2), 10, 21, 22)).succeedsWithin(PATIENCE);

        assertThat(cluster.log(SELF).lastIndex()).isEqualTo(2);
        assertSucceeds(c.append(2, at(2, 2), 3, 23));
        assertComesTo(10, 21, 22, 23);
    }

    @Test
    void aSnapshotLeavesALongerLogThatAgreesWithIt() throws Exception {
        assertSucceeds(b.append(1, null, -1, 10, 11, 12, 13));

        assertThat(b.install(1, at(1, 1), 10, 11)).succeedsWithin(PATIENCE);

        assertSucceeds(b.append(1, at(1, 1), 4, 12, 13, 14));
        assertComesTo(10, 11, 12, 13, 14);
    }

    @Test
    void aSnapshotWaitsForTheWritesBeforeIt() throws Exception {
        restartWithStalledDisk();
        var _ = b.append(1, null, -1, 10);
        await().atMost(PATIENCE).until(() -> cluster.log(SELF).lastIndex() == 0);

        var installed = b.install(1, at(1, 2), 10, 11, 12);
        Thread.sleep(A_WHILE);
        diskWakes.complete(null);

        assertThat(installed).succeedsWithin(PATIENCE);
        assertSucceeds(b.append(1, at(1, 2), 3, 13));
        assertComesTo(10, 11, 12, 13);
    }

    @Test
    void aSnapshotThatComesWhileAnotherLoadsIsLoadedAfterIt() throws Exception {
        cluster.state(SELF).mayRestore = diskWakes;
        assertThat(b.install(1, at(1, 0), 10)).succeedsWithin(PATIENCE);
        await().atMost(PATIENCE).until(() -> diskWakes.getNumberOfDependents() > 0);

        var second = b.install(1, at(1, 2), 10, 11, 12);
        Thread.sleep(A_WHILE);
        diskWakes.complete(null);

        assertThat(second).succeedsWithin(PATIENCE);
        assertSucceeds(b.append(1, at(1, 2), 3, 13));
        assertComesTo(10, 11, 12, 13);
    }

    @Test
    void aPreVoteForOneCandidateCostsAnotherNothing() throws Exception {
        for (int round = 0; round < 3; round++) {
            assertSucceeds(b.append(1, null, -1, 10));
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(5)).until(() -> c.getsPreVote(1, at(1, 1)));

            try (var d = new Puppet(cluster, "d", SELF)) {
                assertThat(d.getsPreVote(1, at(1, 2))).isTrue();
                assertThat(d.getsPreVote(1, at(0, 0))).as("for a shorter log").isFalse();
            }
        }
    }

    @Test
    void noPreVoteIsGivenWhileTheLeaderIsHeard() {
        await().atMost(PATIENCE).until(() -> {
            assertSucceeds(b.append(1, null, -1, 10));
            return !c.getsPreVote(1, at(1, 5));
        });
    }

    /** It waits for the disk, and for the end of any candidacy. All shards' messages arrive on one thread. */
    @Test
    void anAppendThatBeginsATermHoldsUpNoOtherMessage() {
        stallAt(APPENDING);
        var first = b.append(1, null, -1, 10);
        await().atMost(PATIENCE).until(() -> diskWakes.getNumberOfDependents() > 0);

        assertThat(c.getsPreVote(0, at(1, 0))).isTrue();

        diskWakes.complete(null);
        assertSucceeds(first);
    }

    private Path logFolder() {
        return new ShardFolder(cluster.disk(SELF), 0).snapshots().resolveSibling("current");
    }

    private void assertStopped() {
        await().atMost(PATIENCE).until(() -> !cluster.failures.isEmpty());
        assertThat(cluster.failures.getFirst()).hasMessageContaining("Can't save Raft's state");
    }

    private void assertWaitsForDisk(CompletableFuture<AppendEntriesReplyProto> reply) throws InterruptedException {
        Thread.sleep(A_WHILE);
        assertThat(reply).isNotDone();
        diskWakes.complete(null);
        assertSucceeds(reply);
    }

    private static void assertSucceeds(CompletableFuture<AppendEntriesReplyProto> reply) {
        assertThat(reply.thenApply(AppendEntriesReplyProto::getResult))
                .succeedsWithin(PATIENCE)
                .isEqualTo(SUCCESS);
    }

    private void assertComesTo(Integer... numbers) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(cluster.state(SELF).all()).containsExactly(numbers));
        assertThat(cluster.failures).isEmpty();
    }

    private void restartWithStalledDisk() throws IOException {
        stopAlone();
        stallAt(LOG_WRITER);
        startAlone();
    }

    private void stallAt(String pointInRatis) {
        CodeInjectionForTesting.put(pointInRatis, (replica, _, _) -> {
            if (SELF.equals(String.valueOf(replica))) {
                diskWakes.join();
            }
            return true;
        });
    }

    private void startAlone() throws IOException {
        cluster.start(SELF);
        cluster.log(SELF).vouch();
        b = new Puppet(cluster, "b", SELF);
        c = new Puppet(cluster, "c", SELF);
    }

    private void stopAlone() {
        b.close();
        c.close();
        cluster.close();
    }

    private static TermIndex at(long term, long index) {
        return TermIndex.valueOf(term, index);
    }
}
