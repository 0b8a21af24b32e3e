package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.QuorumMessage.PermitQuery;
import org.tamberlane.escrow.message.QuorumMessage.PermitVote;
import org.tamberlane.escrow.message.Stops;

/** A busy leader's votes are late, so a broker keeps changing between it and a follower. No win is answered here. */
class WaveringWayTest {
    private record Vote(PermitVote vote, long askedNanos) {}

    private static final List<String> REPLICAS = List.of("leader", "follower");

    private final List<String> winsSentTo = new ArrayList<>();
    private final Queue<Vote> fromLeader = new ArrayDeque<>();
    private final Queue<Vote> fromFollower = new ArrayDeque<>();
    private final Broker broker =
            new Broker("broker", "here", 1, () -> REPLICAS, this::toLedger, (_, _) -> {}, new SplittableRandom(1), 0);
    private long term = 1;
    private long nowNanos;

    @BeforeEach
    void sendAWin() {
        run(1_000, 0);
        var bid = new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 1_000, 0, 6, "x", "c", "r", "i");
        broker.fromBidder("bidder", new Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0))), nowNanos);
        run(10, 0);
    }

    @Test
    void aLeaderWhoseVotesAreLateGetsNoCopyForEachChangeOfWay() {
        run(6_000, 550);

        // The first, one for the first detour, and one for each 750 ms of silence.
        assertThat(winsSentTo).hasSizeBetween(8, 10);
    }

    @Test
    void aFirstDetourRepeatsAtOnce() {
        run(700, Integer.MAX_VALUE);

        assertThat(winsSentTo).containsExactly("leader", "follower");
    }

    @Test
    void soDoesEachNewTerm() {
        run(2_000, 550);
        winsSentTo.clear();
        for (int i = 0; i < 4; i++) {
            term++;
            run(300, 550);
        }

        assertThat(winsSentTo).hasSizeGreaterThanOrEqualTo(4);
    }

    private void run(int millis, int leadersDelayMillis) {
        for (int left = millis; left > 0; left -= 10) {
            nowNanos += 10 * Terms.NANOS_PER_MILLI;
            deliver("leader", fromLeader, leadersDelayMillis);
            deliver("follower", fromFollower, 20);
            broker.tick(nowNanos);
        }
    }

    private void deliver(String replica, Queue<Vote> votes, int delayMillis) {
        while (!votes.isEmpty() && nowNanos - votes.element().askedNanos >= delayMillis * Terms.NANOS_PER_MILLI) {
            broker.fromLedger(replica, votes.remove().vote, nowNanos);
        }
    }

    private void toLedger(String replica, Message message) {
        if (message instanceof Notices) {
            winsSentTo.add(replica);
        } else if (message instanceof PermitQuery query) {
            boolean leads = replica.equals("leader");
            var route = leads ? PermitVote.Route.LEADS : PermitVote.Route.FORWARDS;
            var vote = new PermitVote(
                    0,
                    query.id(),
                    0,
                    0,
                    List.of(),
                    List.of(REPLICAS),
                    term,
                    route,
                    Integer.MAX_VALUE,
                    Stops.NONE,
                    null);
            (leads ? fromLeader : fromFollower).add(new Vote(vote, nowNanos));
        }
    }
}
