package org.tamberlane.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.storage.ShardFolder;

class GateTest {
    private static final long LATER = Duration.ofSeconds(3).toNanos();
    private static final List<String> THREE = List.of("b", "c", "d");
    private static final Position LAST = new Position(7, 100);
    private static final Testimony FOLLOWER = new Testimony(7, LAST, false);

    private final Poll poll = new Poll("a", 5, 0);

    @TempDir
    Path disk;

    private Gate start() throws IOException {
        var folder = new ShardFolder(disk, 0);
        folder.markWitness();
        return new Gate(folder);
    }

    @Test
    void nodesThatAreListedButHaveNoVoteAreNeitherAwaitedNorCounted() {
        Testimony ofThree = FOLLOWER.withMembers(List.of(List.of("a", "b", "c")));
        for (int round = 0; round < 4; round++) {
            hear(List.of("b", "d", "e"), LATER, ofThree);
        }
        assertThat(poll.floor()).isEmpty();

        var withoutThem = new Poll("a", 5, 0);
        List.of("b", "c").forEach(peer -> withoutThem.hear(peer, withoutThem.question(0), ofThree));
        assertThat(withoutThem.floor()).contains(new Floor(7, LAST));
    }

    @Test
    void theLongestLogNamesTheVotersAndAChangeNeedsEnoughOfBothLists() {
        List<String> before = List.of("a", "b", "c");
        var changing = new Testimony(7, new Position(7, 101), false, List.of(List.of("a", "b", "d"), before));
        for (int round = 0; round < 4; round++) {
            hear(List.of("b"), LATER, changing);
            hear(List.of("c"), LATER, FOLLOWER.withMembers(List.of(before)));
        }
        assertThat(poll.floor()).isEmpty();

        hear(List.of("d"), LATER, changing);
        assertThat(poll.floor()).isPresent();
    }

    private void hear(List<String> peers, long nowNanos, Testimony testimony) {
        peers.forEach(peer -> poll.hear(peer, poll.question(nowNanos), testimony));
    }

    @Test
    void aReplicaBehindTheFloorBacksOnlyACompleteCandidateInANewTerm() throws IOException {
        Gate gate = start();
        assertThat(gate.mayVote(8, LAST)).isFalse();
        gate.learn(new Floor(7, LAST));
        gate.advance(new Position(6, 500), true);

        assertThat(gate.stage()).isEqualTo(Gate.Stage.CATCHING_UP);
        assertThat(gate.mayVote(8, new Position(7, 99))).isFalse();
        assertThat(gate.mayVote(7, LAST)).isFalse();
        assertThat(gate.mayVote(8, LAST)).isTrue();

        gate.advance(new Position(8, 90), true);
        assertThat(gate.stage()).isEqualTo(Gate.Stage.OPEN);
        assertThat(gate.mayVote(7, LAST)).isFalse();
    }

    @Test
    void aFenceOutlivesTheProcessAndAnOperatorsWord() throws IOException {
        start().fence(9);
        start().fence(10);

        Gate gate = start();
        gate.learn(Floor.NONE);

        assertThat(gate.mayFollow(9)).isFalse();
        assertThat(gate.mayFollow(10)).isTrue();
        assertThat(gate.testify(7, LAST, true)).contains(new Testimony(10, LAST, false));
    }

    @Test
    void answersFromEveryPeerGiveTheFloorAtOnce() {
        hear(THREE, 0, FOLLOWER);
        assertThat(poll.floor()).isEmpty();

        hear(List.of("e"), 0, new Testimony(9, new Position(6, 200), false));

        assertThat(poll.floor()).contains(new Floor(9, LAST));
    }

    @Test
    void withAPeerSilentAnswersCountOnlyOnceEarlierVotesHaveLapsed() {
        hear(THREE, Candidacy.VOTE_LIFETIME_NANOS, FOLLOWER);

        assertThat(poll.question(LATER).fenceTerm()).isZero();
        assertThat(poll.floor()).isEmpty();
    }

    @Test
    void aSilentLeaderIsFencedOffAndWhatItSentMeanwhileCounts() {
        hear(THREE, LATER, FOLLOWER);
        assertThat(poll.question(LATER).fenceTerm()).isEqualTo(8);

        hear(List.of("b"), LATER, new Testimony(8, new Position(7, 101), false));
        hear(List.of("c", "d", "b", "c"), LATER, new Testimony(8, LAST, false));
        assertThat(poll.floor()).isEmpty();
        hear(List.of("d"), LATER, new Testimony(8, LAST, false));

        assertThat(poll.floor()).contains(new Floor(8, new Position(7, 101)));
    }

    @Test
    void aLeaderThatAnswersIsLeftInOffice() {
        hear(List.of("b"), LATER, new Testimony(7, LAST, true));
        hear(List.of("c", "d"), LATER, FOLLOWER);

        assertThat(poll.question(LATER).fenceTerm()).isEqualTo(7);
    }

    @Test
    void twoOfFourPeersAreNeverEnough() {
        hear(List.of("b"), LATER, new Testimony(7, LAST, true));
        hear(List.of("c"), LATER, FOLLOWER);

        assertThat(poll.question(LATER).fenceTerm()).isZero();
        assertThat(poll.floor()).isEmpty();
    }
}
