package org.tamberlane.http.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SenderLagTest {
    private static final long MS = 1_000_000;
    private static final int KIB = 1024;

    private final SenderLag lag = new SenderLag(0);
    private int windowBytes = 64 * KIB;
    private long roundTripNanos = 4 * MS;

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 10, 40})
    void whatAClosedWindowHeldBackIsAsOldAsThePause(int roundTripMillis) {
        roundTripNanos = roundTripMillis * MS;
        read(0, 300, 4 * KIB);
        read(0, 300, 16 * KIB);
        read(0, 300, 44 * KIB);
        // The sender starts slowly again, and the socket is empty between its flights.
        for (int flight = 1; flight <= 3; flight++) {
            long at = 300 + (long) flight * roundTripMillis;
            assertThat(read(at, at, (7 * KIB) << flight)).isLessThanOrEqualTo(5L * flight * roundTripMillis / 4);
        }
    }

    @Test
    void soIsWhatWaitedForAnAcknowledgementThoughTheWindowWasOpen() {
        windowBytes = 4096 * KIB;
        read(0, 300, 14 * KIB);
        assertThat(read(304, 304, 28 * KIB)).isLessThanOrEqualTo(4);
    }

    @Test
    void aSmallWindowIsFullSooner() {
        windowBytes = 4 * KIB;
        read(0, 300, 3 * KIB);
        assertThat(read(304, 304, KIB)).isLessThanOrEqualTo(4);
    }

    @Test
    void theWaitsAddUpWhileEveryTurnFindsTheWindowFull() {
        assertThat(stream(0, 1_000, 10, 60 * KIB)).isZero();
    }

    @Test
    void aSteadyPipelineThatLeavesRoomInTheWindowStaysFresh() {
        windowBytes = 128 * KIB;
        assertThat(stream(0, 1_000, 10, 60 * KIB)).isGreaterThanOrEqualTo(980);
    }

    @Test
    void aSenderThatHasGoneQuietIsFreshAgain() {
        read(0, 300, 64 * KIB);
        read(304, 304, 20 * KIB);
        assertThat(read(340, 340, KIB)).isEqualTo(340);
    }

    @Test
    void soIsOneThatFillsTheWindowWithEachBatchAndWaitsForItsAnswers() {
        read(0, 300, 64 * KIB);
        for (int at = 300; at < 1_000; at += 5) {
            lag.endedBetweenRequests();
            long age = at - read(at, at + 5, 64 * KIB);
            assertThat(age).isBetween(at < 310 ? 300L : 0L, at < 310 ? 310L : 5L);
        }
    }

    @Test
    void oneThatNeverDoesCatchesUpByDegrees() {
        read(0, 300, 64 * KIB);
        assertThat(stream(300, 400, 1, 6 * KIB)).isLessThan(130);
        assertThat(stream(400, 1_600, 1, 6 * KIB)).isGreaterThanOrEqualTo(1_598);
    }

    @Test
    void aRequestThatWaitedAloneAgesNoOther() {
        read(0, 300, 5 * KIB);
        assertThat(read(301, 301, 5 * KIB)).isEqualTo(301);
    }

    /** Reads in every turn, and returns the last date. */
    private long stream(long fromMillis, long toMillis, int turnMillis, int bytes) {
        long date = 0;
        for (long at = fromMillis; at < toMillis; at += turnMillis) {
            date = read(at, at + turnMillis, bytes);
        }
        return date;
    }

    private long read(long emptyAtMillis, long nowMillis, int bytes) {
        long dateNanos = lag.date(emptyAtMillis * MS, bytes);
        if (lag.hasPile()) {
            lag.weighPile(emptyAtMillis * MS, nowMillis * MS, windowBytes, roundTripNanos);
        }
        return dateNanos / MS;
    }
}
