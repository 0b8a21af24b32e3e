package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.arrival.Gathering.LONGEST_TURN_NANOS;
import static org.tamberlane.http.arrival.Gathering.RETRY_NANOS;
import static org.tamberlane.http.arrival.Gathering.SHORTEST_TURN_NANOS;

import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final int CONNECTIONS = 100;

    private long now;
    private int lastReady;
    private final PollClock polls = new PollClock(0);
    private final Gathering gathering = new Gathering(polls, () -> CONNECTIONS, () -> now, nanos -> now += nanos);

    @Test
    void aBusyLoopNapsOutTheRestOfEachTurnEvenThroughALull() throws Exception {
        napThrough(30, 45);
        for (int ready : new int[] {45, 45, 0, 1, 45}) {
            assertThat(napAfter(300, ready)).isEqualTo(SHORTEST_TURN_NANOS - 300);
        }
    }

    @Test
    void turnsFollowTheLoad() throws Exception {
        napThrough(30, 8);
        assertThat(napAfter(300, 8)).isEqualTo(LONGEST_TURN_NANOS - 300);
        napThrough(30, 45);
        assertThat(napAfter(300, 45)).isEqualTo(SHORTEST_TURN_NANOS - 300);
    }

    @Test
    void pipeliningClientsAreGatheredUnlessTheyWaitForAnswers() throws Exception {
        for (int requests : new int[] {230, 210, 240, 220, 220, 220, 220}) {
            assertThat(napAfter(300, CONNECTIONS)).isPositive();
            for (int i = 0; i < requests; i++) {
                polls.countRequest();
            }
        }
        assertThat(napAfter(300, CONNECTIONS)).isZero();
    }

    @Test
    void aLoopThatIsBehindDoesNotNap() throws Exception {
        napAfter(300, 10);
        assertThat(napAfter(LONGEST_TURN_NANOS, 10)).isZero();
    }

    @Test
    void aLoneClientWaitsOnlyForAnOccasionalTry() throws Exception {
        napAfter(300, 1);
        assertThat(napAfter(300, 1)).isZero();
        now += RETRY_NANOS;
        napAfter(0, 1);
        assertThat(napAfter(300, 1)).isPositive();
        assertThat(napAfter(300, 1)).isZero();
    }

    @Test
    void clientsThatRunShortOfConnectionsAreNotKeptWaiting() throws Exception {
        napAfter(300, CONNECTIONS / 2 + 1);
        assertThat(napAfter(300, 10)).isZero();
    }

    @Test
    void theNapCountsTowardsARequestsAge() throws Exception {
        napAfter(300, 10);
        long beforeNap = now;
        napAfter(300, 10);
        assertThat(polls.emptyAtNanos()).isEqualTo(beforeNap);
    }

    private void napThrough(int turns, int ready) throws Exception {
        for (int i = 0; i < turns; i++) {
            napAfter(300, ready);
        }
    }

    /** Works, then starts a turn that finds this many sockets ready, and returns how long it napped first. */
    private long napAfter(long workNanos, int ready) throws Exception {
        now += workNanos;
        long before = now;
        gathering.rest(lastReady);
        polls.polled(now, ready);
        lastReady = ready;
        return now - before;
    }
}
