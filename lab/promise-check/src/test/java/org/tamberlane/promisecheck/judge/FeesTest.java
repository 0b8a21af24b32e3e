package org.tamberlane.promisecheck.judge;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.WinLine;

/** Its fees double what a bid takes of its budget, which covers one. */
class FeesTest extends DoctoredHistory {
    @BeforeEach
    void winOnce() {
        history.campaigns().put("fees", new Campaign("fees", COST, 3 * COST, true, false, 7_500, COST / 4));
        bid("first", "fees", 0);
        notice("first", Kind.WIN, 0, 204);
    }

    @Test
    void bothAreCharged() {
        logFees(COST);
        assertViolated();
    }

    @Test
    void aNanoDollarIsMissing() {
        logFees(COST - 1);
        assertViolated("write-off", "Each logged win");
    }

    @Test
    void aSecondBidFitsOnlyWithoutThem() {
        logFees(COST);
        bid("second", "fees", 5_000_000);
        assertViolated("Wins plus open bids");
    }

    private void logFees(long fees) {
        log.add(new WinLine("first", "first", "fees", TODAY, COST, COST + fees, 0, 0, fees));
    }
}
