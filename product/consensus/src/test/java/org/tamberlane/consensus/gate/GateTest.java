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
    private static final Testimony FOLLOWER = ofFive(7, LAST, false);

    private List<String> listed = List.of("b", "c", "d", "e");
    private final Poll poll = new Poll("a", () -> listed, 0);

    @TempDir
    Path disk;

    private static Testimony ofFive(long term, Position last, boolean leads) {
        return new Testimony(term, last, leads, List.of(List.of("a", "b", "c", "d", "e")));
    }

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

        var withoutThem = new Poll("a", () -> listed, 0);
        for (int round = 0; round < 3; round++) {
            List.of("b", "c").forEach(peer -> withoutThem.hear(peer, withoutThem.question(LATER), ofThree));
        }
        assertThat(withoutThem.floor()).contains(new Floor(7, LAST));
    }

    @Test
    void theRoundsAreSkippedOnlyOnceEveryListedNodeHasAnswered() {
        hear(THREE, 0, FOLLOWER.withMembers(List.of(List.of("a", "b", "c"))));
        assertThat(poll.floor()).isEmpty();

        poll.hearNonWitness("e", poll.question(0));

        assertThat(poll.floor()).contains(new Floor(7, LAST));
    }

    @Test
    void halfOfAnEvenNumberOfVotersIsTooFew() {
        Testimony ofFour = FOLLOWER.withMembers(List.of(List.of("a", "b", "c", "d")));
        for (int round = 0; round < 4; round++) {
            hear(List.of("c", "d"), LATER, ofFour);
        }

        assertThat(poll.floor()).isEmpty();
        assertThat(poll.progress()).startsWith("needs 3 peers");
    }

    @Test
    void oneOfTwoVotersWaitsForAListedNodeUntilThatIsUnlisted() {
        listed = List.of("b", "c");
        for (int round = 0; round < 4; round++) {
            hear(List.of("b"), LATER, FOLLOWER.withMembers(List.of(List.of("a", "b"))));
        }
        assertThat(poll.floor()).isEmpty();
        assertThat(poll.progress()).endsWith("the listed nodes [c]");

        listed = List.of("b");

        assertThat(poll.floor()).contains(new Floor(7, LAST));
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

        for (int round = 0; round < 3; round++) {
            hear(List.of("b", "c", "d"), LATER, changing);
        }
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

        hear(List.of("e"), 0, ofFive(9, new Position(6, 200), false));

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

        hear(List.of("b"), LATER, ofFive(8, new Position(7, 101), false));
        hear(List.of("c", "d", "b", "c"), LATER, ofFive(8, LAST, false));
        assertThat(poll.floor()).isEmpty();
        hear(List.of("d"), LATER, ofFive(8, LAST, false));

        assertThat(poll.floor()).contains(new Floor(8, new Position(7, 101)));
    }

    @Test
    void aLeaderThatAnswersIsLeftInOffice() {
        hear(List.of("b"), LATER, ofFive(7, LAST, true));
        hear(List.of("c", "d"), LATER, FOLLOWER);

        assertThat(poll.question(LATER).fenceTerm()).isEqualTo(7);
    }

    @Test
    void twoOfFourPeersAreNeverEnough() {
        hear(List.of("b"), LATER, ofFive(7, LAST, true));
        hear(List.of("c"), LATER, FOLLOWER);

        assertThat(poll.question(LATER).fenceTerm()).isZero();
        assertThat(poll.floor()).isEmpty();
    }
}
