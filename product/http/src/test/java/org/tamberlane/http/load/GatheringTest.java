package org.tamberlane.http.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.tamberlane.http.load.Gathering.LONGEST_TURN_NANOS;
import static org.tamberlane.http.load.Gathering.RETRY_NANOS;
import static org.tamberlane.http.load.Gathering.SHORTEST_TURN_NANOS;

import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final long MILLIS = 1_000_000;
    private static final long REQUEST_NANOS = 20_000;

    private final Gathering gathering = new Gathering(0);
    private int connections = 2_000;
    private long now;

    @Test
    void turnsFollowTheLoad() {
        assertThat(turnAt(2_000)).isEqualTo(LONGEST_TURN_NANOS);
        assertThat(turnAt(20_000)).isBetween(3 * MILLIS, 5 * MILLIS);
        assertThat(turnAt(40_000)).isEqualTo(SHORTEST_TURN_NANOS);
    }

    @Test
    void workInNapsCountsAsLoad() {
        long turnNanos = MILLIS;
        for (int turn = 0; turn < 200; turn++) {
            gathering.workedInNap(turnNanos * 4 / 10);
            long workNanos = turnNanos * 4 / 10;
            turnNanos = workNanos + gathering.endTurn(now, now + workNanos, 40, 40, connections);
            now += turnNanos;
        }
        assertThat(turnNanos).isEqualTo(SHORTEST_TURN_NANOS);
    }

    @Test
    void aShortDeadlineShortensTurnsUntilItIsForgotten() {
        turnAt(2_000);
        gathering.allow(20 * MILLIS);
        assertThat(turnAt(2_000)).isCloseTo(5 * MILLIS, withinPercentage(10));
        gathering.allow(-MILLIS);
        assertThat(turnAt(2_000)).isEqualTo(Gathering.TICK_MILLIS * MILLIS);
        now += 60_000 * MILLIS;
        assertThat(turnAt(2_000)).isEqualTo(LONGEST_TURN_NANOS);
    }

    @Test
    void fewConnectionsShortenTurns() {
        connections = 30;
        assertThat(turnAt(2_000)).isCloseTo(5 * MILLIS, withinPercentage(15));
    }

    @Test
    void aBusyThreadNapsEvenThroughALull() {
        turnAt(30_000);
        for (int ready : new int[] {30, 30, 0, 1, 30}) {
            assertThat(napAfter(ready, ready)).isPositive();
        }
    }

    @Test
    void pipeliningClientsAreGatheredUnlessTheyWaitForAnswers() {
        connections = 4;
        for (int requests : new int[] {23, 21, 24, 22, 22, 22}) {
            assertThat(napAfter(4, requests)).isPositive();
        }
        assertThat(napAfter(4, 22)).isZero();
    }

    @Test
    void aThreadThatIsBehindDoesNotNap() {
        napAfter(10, 10);
        assertThat(napAfter(90, 600)).isZero();
    }

    @Test
    void aLoneClientWaitsOnlyForAnOccasionalTry() {
        napAfter(1, 1);
        assertThat(napAfter(1, 1)).isZero();
        now += RETRY_NANOS;
        assertThat(napAfter(1, 1)).isPositive();
        assertThat(napAfter(1, 1)).isZero();
    }

    @Test
    void clientsThatRunShortOfConnectionsAreNotKeptWaiting() {
        connections = 20;
        napAfter(5, 5);
        assertThat(napAfter(11, 11)).isZero();
        assertThat(napAfter(5, 5)).isZero();
    }

    @Test
    void aThreadDoesNotNapWhileWinsMayComeAmongBidRequests() {
        turnAt(2_000);
        gathering.sawNoticesAmongBids();
        assertThat(napAfter(connections, connections)).isZero();
        now += Gathering.WAKEFUL_NANOS / 2;
        assertThat(napAfter(20, 20)).isZero();
        now += Gathering.WAKEFUL_NANOS / 2;
        assertThat(turnAt(2_000)).isEqualTo(LONGEST_TURN_NANOS);
    }

    /** The length at which turns settle under this many requests a second. */
    private long turnAt(int rate) {
        long turnNanos = SHORTEST_TURN_NANOS;
        for (int i = 0; i < 120; i++) {
            int requests = (int) Math.ceilDiv(rate * turnNanos, 1_000 * MILLIS);
            turnNanos = requests * REQUEST_NANOS + napAfter(requests, requests);
        }
        return turnNanos;
    }

    private long napAfter(int ready, int requests) {
        long start = now;
        now += requests * REQUEST_NANOS;
        long napNanos = Math.max(0, gathering.endTurn(start, now, ready, requests, connections));
        now += napNanos;
        return napNanos;
    }
}
