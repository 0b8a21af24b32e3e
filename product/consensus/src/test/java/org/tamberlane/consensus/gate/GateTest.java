package org.tamberlane.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GateTest {
    private static final long LATER = Duration.ofSeconds(3).toNanos();
    private static final List<String> THREE = List.of("b", "c", "d");
    private static final Position LAST = new Position(7, 100);
    private static final Testimony FOLLOWER = new Testimony(7, LAST, false);

    private final Gate gate = new Gate();
    private final Poll poll = new Poll(5, 0);

    @Test
    void aReplicaBehindTheFloorBacksOnlyACompleteCandidateInANewTerm() {
        assertThat(gate.mayVote(8, LAST)).isFalse();
        gate.learn(new Floor(7, LAST));
        gate.advance(new Position(6, 500));

        assertThat(gate.stage()).isEqualTo(Gate.Stage.CATCHING_UP);
        assertThat(gate.mayVote(8, new Position(7, 99))).isFalse();
        assertThat(gate.mayVote(7, LAST)).isFalse();
        assertThat(gate.mayVote(8, LAST)).isTrue();

        gate.advance(new Position(8, 90));
        assertThat(gate.stage()).isEqualTo(Gate.Stage.OPEN);
        assertThat(gate.mayVote(7, LAST)).isFalse();
    }

    @Test
    void answersFromEveryPeerGiveTheFloorAtOnce() {
        THREE.forEach(peer -> poll.hear(peer, 0, 0, FOLLOWER));
        assertThat(poll.floor()).isEmpty();

        poll.hear("e", 0, 0, new Testimony(9, new Position(6, 200), false));

        assertThat(poll.floor()).contains(new Floor(9, LAST));
    }

    @Test
    void withAPeerSilentAnswersCountOnlyOnceEarlierVotesHaveLapsed() {
        THREE.forEach(peer -> poll.hear(peer, Poll.VOTE_LIFETIME.toNanos(), 0, FOLLOWER));

        assertThat(poll.fenceTerm()).isZero();
        assertThat(poll.floor()).isEmpty();
    }

    @Test
    void aSilentLeaderIsFencedOffAndWhatItSentMeanwhileCounts() {
        THREE.forEach(peer -> poll.hear(peer, LATER, 0, FOLLOWER));
        assertThat(poll.fenceTerm()).isEqualTo(8);

        poll.hear("b", LATER, 8, new Testimony(7, new Position(7, 101), false));
        poll.hear("c", LATER, 8, FOLLOWER);
        assertThat(poll.floor()).isEmpty();
        poll.hear("d", LATER, 8, FOLLOWER);

        assertThat(poll.floor()).contains(new Floor(7, new Position(7, 101)));
    }

    @Test
    void aLeaderThatAnswersIsLeftInOffice() {
        THREE.forEach(peer -> poll.hear(peer, LATER, 0, new Testimony(7, LAST, peer.equals("b"))));

        assertThat(poll.fenceTerm()).isEqualTo(7);
    }

    @Test
    void twoOfFourPeersAreNeverEnough() {
        poll.hear("b", LATER, 0, new Testimony(7, LAST, true));
        poll.hear("c", LATER, 0, FOLLOWER);

        assertThat(poll.fenceTerm()).isZero();
        assertThat(poll.floor()).isEmpty();
    }
}
