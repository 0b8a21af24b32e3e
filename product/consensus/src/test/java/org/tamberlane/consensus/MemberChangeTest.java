package org.tamberlane.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.consensus.TestCluster.ALL;
import static org.tamberlane.consensus.TestCluster.PATIENCE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.collect.Sets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.storage.ShardFolder;

/** Only a replica that is whole and a current member leads or counts, at every step of a change. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class MemberChangeTest {
    /** Longer than a poll and several elections. */
    private static final Duration A_WHILE = Duration.ofSeconds(4);

    private static final String NEW = "new";

    private TestCluster cluster;

    @BeforeEach
    void create(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovedNodeRunsOnAndLearnsThatItHasLeft(boolean missesItsRemoval) throws Exception {
        found(3);
        String leaving = cluster.followers()[0];
        Set<String> rest = Sets.difference(cluster.members.keySet(), Set.of(leaving));
        if (missesItsRemoval) {
            cluster.log(leaving).shun(Long.MAX_VALUE, Duration.ofHours(1));
        }

        changeTo(rest);

        holdsForAWhile(cluster.failures::isEmpty);
        await().atMost(PATIENCE).until(() -> !cluster.log(leaving).members().contains(leaving));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplacementChangesOneNameAtATime(int size) throws Exception {
        found(size);
        list(NEW);

        changeTo(Sets.difference(cluster.members.keySet(), Set.of("a")));

        cluster.stop("a");
        cluster.commit(1, 4);
        assertOneNameAtATime();
        cluster.assertNothingLost();
    }

    @Test
    void aDiskFromWhenThereWasOneMemberDoesNotLead() throws Exception {
        found(1);
        AutoCloseable rollBack = cluster.copyDisk("a");
        add("b");
        add("c");
        cluster.commit(10, 4);
        cluster.stop("a", "b", "c");
        rollBack.close();

        cluster.start("a");

        holdsForAWhile(() -> cluster.log("a").electedTerm().isEmpty());
        cluster.start("b", "c");
        cluster.assertNothingLost();
    }

    @Test
    void aNodeThatLeftLongAgoDoesNotOpenTheOldDiskOfASoleMember() throws Exception {
        found(2);
        changeTo(Set.of("a"));
        cluster.stop("b");
        AutoCloseable rollBack = cluster.copyDisk("a");
        String address = cluster.members.remove("b");
        add("c");
        cluster.commit(10, 4);
        cluster.stop("a", "c");
        rollBack.close();
        cluster.members.put("b", address);

        cluster.start("a", "b");

        holdsForAWhile(() -> cluster.log("a").isPolling());
        cluster.stop("b");
        cluster.start("c");
        cluster.assertNothingLost();
    }

    @Test
    void aFounderThatRefillsDoesNotLeadByItsFirstList() throws Exception {
        found(1);
        add("b");
        add("c");
        cluster.stop("a");
        cluster.commit(10, 4);
        cluster.stop("b", "c");
        cluster.wipe("a");
        // These two poll for a, so neither leads, and a gets only what the test sends.
        cluster.start("a", "b", "c");
        ReplicatedLog<Integer> log = cluster.log("a");
        await().atMost(PATIENCE).until(() -> log.stage() == Gate.Stage.CATCHING_UP);

        try (var leader = new Puppet(cluster, "b", "a")) {
            assertThat(leader.appendMembers(100, null, 1, "a")).succeedsWithin(PATIENCE);
        }

        assertThat(log.members()).containsExactly("a");
        holdsForAWhile(() -> log.electedTerm().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewcomerGetsNoVoteUntilItIsWhole(boolean fromASnapshot) throws Exception {
        cluster.snapshotEveryBytes = fromASnapshot ? 20_000 : Long.MAX_VALUE;
        found(3);
        list(NEW);
        cluster.state(NEW).isWhole = false;

        Future<?> change = inBackground(() -> changeTo(Set.of("a", "b", NEW)));

        await().atMost(PATIENCE).until(() -> cluster.state(NEW).all().size() >= 10);
        holdsForAWhile(() -> cluster.log("a").members().equals(List.of("a", "b", "c")));
        cluster.state(NEW).isWhole = true;
        assertThat(change).succeedsWithin(PATIENCE);
    }

    @Test
    void aMemberThatIsNotWholeDoesNotCountTowardsThoseThatRemain() throws Exception {
        found(3);
        String[] followers = cluster.followers();
        Set<String> rest = Sets.difference(cluster.members.keySet(), Set.of(followers[1]));
        cluster.state(followers[0]).isWhole = false;

        assertThatThrownBy(() -> changeAt(cluster.leader(), rest)).hasMessageContaining("without a majority");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "b c"})
    void aSoleMemberRestartsBesideNodesThatAreOnlyListed(String listed) throws Exception {
        found(1);
        list(listed.split(" "));

        cluster.stop("a");
        cluster.start("a");

        await().atMost(PATIENCE).until(() -> cluster.log("a").stage() == Gate.Stage.OPEN);
        cluster.commit(1, 4);
    }

    @Test
    void aSoleMemberWaitsForAListedNodeThatIsDownUntilItIsUnlisted() throws Exception {
        found(1);
        cluster.addMember("b");
        cluster.stop("a");
        cluster.start("a");
        holdsForAWhile(() -> cluster.leaderIfAny() == null);

        cluster.members.remove("b");
        cluster.relist();

        cluster.assertNothingLost();
    }

    @Test
    void aMemberThatMissedAChangeVotesForTheNewcomer() throws Exception {
        found(3);
        list(NEW);
        String first = cluster.leader();
        String[] followers = cluster.followers();
        cluster.log(followers[0]).shun(Long.MAX_VALUE, Duration.ofHours(1));
        changeTo(Set.of(first, followers[0], NEW));
        cluster.commit(10, 4);

        cluster.stop(first, followers[1]);
        cluster.log(followers[0]).shun(0, Duration.ZERO);

        cluster.commit(1, 4);
        forgetReplacedNodes();
        cluster.assertNothingLost();
    }

    @Test
    void aLeaderThatWasElectedDuringARemovalCanAddThatNodeAgain() throws Exception {
        found(3);
        String leader = cluster.leader();
        String[] followers = cluster.followers();
        cluster.stop(followers[1]);
        cluster.log(followers[0]).shun(cluster.log(leader).term(), PATIENCE);
        // The first try loses its majority. Only its log has the change, and so it is elected again.
        changeTo(Set.of(leader, followers[0]));
        cluster.wipe(followers[1]);
        cluster.start(followers[1]);

        changeTo(cluster.members.keySet());

        cluster.assertNothingLost();
    }

    @Test
    void aLeaderThatDiesAsItBeginsARemovalHasASuccessor() throws Exception {
        found(4);
        String leader = cluster.leader();
        String[] followers = cluster.followers();
        ReplicatedLog<Integer> log = cluster.log(leader);
        Stream.of(followers).limit(2).forEach(name -> cluster.log(name).shun(log.term(), PATIENCE));
        Future<?> change = inBackground(() -> changeAt(leader, Set.of(leader, followers[0], followers[1])));
        await().atMost(PATIENCE).until(() -> log.members().size() == 3 || change.isDone());
        // Time for the entry to reach the one follower that takes it, who is leaving and so can't stand.
        Thread.sleep(100);

        cluster.stop(leader);

        cluster.commit(1, 4);
    }

    @Test
    void twoMembersOutlastTheLossOfTheLeadersDisk() throws Exception {
        found(2);

        loseDisk(cluster.leader());

        cluster.assertNothingLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacingAMemberThatIsDownNeverNeedsTheNewcomerForAMajority(boolean fromASnapshot) throws Exception {
        cluster.snapshotEveryBytes = fromASnapshot ? 20_000 : Long.MAX_VALUE;
        found(3);
        list(NEW);
        cluster.state(NEW).isWhole = false;
        cluster.stop("c");

        Future<?> change = inBackground(() -> changeTo(Set.of("a", "b", NEW)));
        await().atMost(PATIENCE).until(() -> cluster.state(NEW).all().size() >= 10);
        assertThat(cluster.log("a").members()).containsExactly("a", "b", "c");
        cluster.state(NEW).isWhole = true;

        assertThat(change).succeedsWithin(PATIENCE);
        RaftLog log = cluster.log(cluster.leader()).division().getRaftLog();
        for (long index = 0; index <= log.getLastCommittedIndex(); index++) {
            assertThat(names(log.get(index))).hasSizeLessThan(4);
        }
        assertOneNameAtATime();
        cluster.assertNothingLost();
    }

    @Test
    void aSoleLeaderWhoseFleetFileIsAsOldAsItsDiskStopsWhenItHearsTheRealLeader() throws Exception {
        found(1);
        AutoCloseable rollBack = cluster.copyDisk("a");
        add("b");
        add("c");
        cluster.stop("a", "b", "c");
        rollBack.close();
        cluster.members.keySet().retainAll(Set.of("a"));
        cluster.start("a");
        long term = cluster.log(cluster.leader()).term();

        try (var leader = new Puppet(cluster, "b", "a")) {
            assertThat(leader.append(term, null, -1)).failsWithin(PATIENCE);
        }

        assertThat(cluster.failures.getFirst()).hasMessageContaining("b leads it");
    }

    @Test
    void twoForeignNodesOfFiveStopNoMember() throws Exception {
        found(3);
        Map<String, String> own = Map.copyOf(cluster.members);
        cluster.members.clear();
        for (String name : List.of("x", "y")) {
            cluster.addMember(name);
            Replica.prepare(cluster.disk(name), name, "another ledger");
            Replica.found(cluster.disk(name), 1);
        }
        cluster.start("x", "y");
        await().atMost(PATIENCE)
                .until(() -> cluster.log("x").hasCaughtUp() && cluster.log("y").hasCaughtUp());

        cluster.members.putAll(own);
        own.keySet().forEach(cluster::relist);

        holdsForAWhile(cluster.failures::isEmpty);
    }

    /** The seed stands for a trimmed log: it is a snapshot, and no entry lists the members. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedOrMissingFileOfMembersChangesNoVote(boolean isMissing) throws Exception {
        cluster.members.keySet().retainAll(List.of("a", "b"));
        for (String name : cluster.members.keySet()) {
            Replica.prepare(cluster.disk(name), name, "no numbers");
            Replica.seed(cluster.disk(name), 0, 1, out -> out.write(new byte[4]));
            Replica.found(cluster.disk(name), 1);
        }
        cluster.start("a", "b");
        cluster.commit(1, 4);
        cluster.assertNothingLost();
        cluster.stop("a", "b");
        Path current = new ShardFolder(cluster.disk("a"), 0).snapshots().resolveSibling("current");
        for (File segment : current.toFile().listFiles((_, name) -> name.startsWith("log_"))) {
            Files.delete(segment.toPath());
        }
        Path file = current.resolve("raft-meta.conf");
        if (isMissing) {
            Files.delete(file);
        } else {
            Files.writeString(file, Files.readString(file, ISO_8859_1).replace("\n\1b", "\n\1c"), ISO_8859_1);
        }
        cluster.addMember(NEW);

        cluster.start("a");

        assertThat(cluster.log("a").members()).containsExactly("a", "b");
    }

    enum Change {
        ADD,
        REMOVE,
        REPLACE
    }

    enum Fault {
        LEADER_IS_CUT_OFF,
        LEADER_RESTARTS,
        ALL_RESTART,
        LEADER_LOSES_ITS_DISK
    }

    /** @param step the fault comes once the leader has logged this many lists */
    record Case(int size, Change change, int step, Fault fault) {}

    /** Every thirteenth, or all with -Dtamberlane.member-cases-every=1. */
    static Stream<Case> cases() {
        List<Case> all = Stream.of(1, 2, 3, 4, 5)
                .flatMap(size -> Stream.of(Change.values())
                        .filter(change -> size > 1 || change != Change.REMOVE)
                        .flatMap(change -> Stream.of(1, 2, 3, 4)
                                .limit(change == Change.REPLACE ? 4 : 2)
                                .flatMap(step ->
                                        Stream.of(Fault.values()).map(fault -> new Case(size, change, step, fault)))))
                .filter(each -> each.size >= 3 || each.fault != Fault.LEADER_LOSES_ITS_DISK)
                .toList();
        int every = Integer.getInteger("tamberlane.member-cases-every", 13);
        return all.stream().filter(each -> all.indexOf(each) % every == 2 % every);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void aChangeThatMeetsAFaultLosesNothingAndItsRepeatFinishes(Case given) throws Exception {
        found(given.size);
        String leader = cluster.leader();
        String old = given.size == 1 ? leader : cluster.followers()[0];
        if (given.change != Change.REMOVE) {
            list(NEW);
        }
        String[] nodes = cluster.members.keySet().toArray(String[]::new);
        Set<String> after = new TreeSet<>(cluster.members.keySet());
        if (given.change != Change.ADD) {
            after.remove(old);
        }
        ReplicatedLog<Integer> log = cluster.log(leader);
        long faultIndex = log.lastIndex() + given.step;
        long term = log.term();

        Future<?> first = inBackground(() -> changeAt(leader, after));
        while (log.lastIndex() < faultIndex && !first.isDone()) {
            LockSupport.parkNanos(50_000);
        }
        switch (given.fault) {
            case LEADER_IS_CUT_OFF ->
                Stream.of(nodes).forEach(name -> cluster.log(name).shun(term, A_WHILE));
            case LEADER_RESTARTS -> restart(leader);
            case ALL_RESTART -> restart(nodes);
            case LEADER_LOSES_ITS_DISK -> loseDisk(leader);
        }

        cluster.commit(10, 4);
        changeTo(after);
        if (given.change != Change.ADD) {
            cluster.stop(old);
        }
        cluster.commit(10, 4);
        assertOneNameAtATime();
        if (given.change == Change.REPLACE) {
            forgetReplacedNodes();
        }
        cluster.assertNothingLost();
    }

    private void found(int size) throws IOException {
        String[] founders = Arrays.copyOf(ALL, size);
        cluster.members.keySet().retainAll(List.of(founders));
        for (String name : founders) {
            Replica.prepare(cluster.disk(name), name, "nothing");
            Replica.found(cluster.disk(name), 1);
        }
        cluster.start(founders);
        cluster.commit(10, 4);
        cluster.assertNothingLost();
    }

    private void list(String... names) throws IOException {
        Stream.of(names).forEach(cluster::addMember);
        cluster.relist();
        cluster.start(names);
    }

    private void add(String name) throws IOException {
        list(name);
        changeTo(Sets.union(Set.copyOf(cluster.log(cluster.leader()).members()), Set.of(name)));
    }

    private void restart(String... names) throws IOException {
        cluster.stop(names);
        cluster.start(names);
    }

    private void loseDisk(String name) throws IOException {
        cluster.stop(name);
        cluster.wipe(name);
        cluster.start(name);
    }

    /** Repeats the change where it asks for that, as an operator would. */
    private void changeTo(Set<String> after) {
        await().atMost(PATIENCE)
                .pollInSameThread()
                .ignoreExceptionsMatching(
                        failure -> String.valueOf(failure.getMessage()).contains("Repeat this command"))
                .untilAsserted(() -> changeAt(cluster.leader(), after));
    }

    private void changeAt(String leader, Set<String> after) throws IOException, InterruptedException {
        ReplicatedLog<Integer> log = cluster.log(leader);
        log.changeMembers(Set.copyOf(log.members()), after);
    }

    /** A replaced node stops by itself, if the test is slow to stop it. */
    private void forgetReplacedNodes() {
        cluster.failures.removeIf(
                failure -> String.valueOf(failure.getMessage()).contains("has been replaced"));
    }

    private void assertOneNameAtATime() throws IOException {
        RaftLog log = cluster.log(cluster.leader()).division().getRaftLog();
        Set<String> last = names(log.get(0));
        for (long index = 1; index <= log.getLastCommittedIndex(); index++) {
            if (log.get(index).hasConfigurationEntry()) {
                Set<String> next = names(log.get(index));
                assertThat(Sets.symmetricDifference(last, next)).hasSizeLessThan(2);
                last = next;
            }
        }
    }

    private static Set<String> names(LogEntryProto entry) {
        return entry.getConfigurationEntry().getPeersList().stream()
                .map(peer -> peer.getId().toStringUtf8())
                .collect(Collectors.toSet());
    }

    private static void holdsForAWhile(Callable<Boolean> condition) {
        await().during(A_WHILE)
                .atMost(PATIENCE)
                .failFast(() -> !condition.call())
                .until(condition);
    }

    private interface Step {
        void run() throws Exception;
    }

    private static Future<?> inBackground(Step step) {
        var task = new FutureTask<Void>(() -> {
            step.run();
            return null;
        });
        Thread.ofPlatform().daemon().start(task);
        return task;
    }
}
