package org.tamberlane.books.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;

class LedgerClockTest {
    private static final long REAL_MILLIS = 140_000;

    @Test
    void ledgerTimeKeepsUpWithCommitsOfASecond() {
        assertThat(ledgerMillisWithCommitsOf(1_000)).isEqualTo(REAL_MILLIS);
    }

    @Test
    void knownIssueLedgerTimeFallsBehindSlowerCommits() {
        long ledgerMillis = ledgerMillisWithCommitsOf(1_400);
        assertThat(ledgerMillis).isLessThanOrEqualTo(REAL_MILLIS);
        expectToFail(() -> assertThat(ledgerMillis).isEqualTo(REAL_MILLIS));
    }

    private static long ledgerMillisWithCommitsOf(long commitMillis) {
        var clock = new LedgerClock(0);
        long ledgerMillis = 0;
        for (long now = commitMillis; now <= REAL_MILLIS; now += commitMillis) {
            ledgerMillis +=
                    clock.step(ledgerMillis, 1, now * Terms.NANOS_PER_MILLI).byMillis();
        }
        return ledgerMillis;
    }
}
