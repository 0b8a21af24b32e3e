package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.FLOODED;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.FloodWin;

/** The checks of a flood of wins. */
class FloodTest extends DoctoredHistory {
    @ParameterizedTest
    @ValueSource(ints = {204, 503})
    void aLostWin(int status) {
        history.floodWins().add(new FloodWin("f2", COST, 0, 1, status));
        assertViolated("Each win of a flood");
    }

    @Test
    void aWinChargedTwice() {
        line("f1", FLOODED, COST);
        assertViolated("Each win of a flood");
    }

    @Test
    void aWinWrittenOff() {
        history.floodWins().add(new FloodWin("f2", COST, 0, 1, 204));
        line("f2", FLOODED, 0);
        assertViolated("Each win of a flood");
    }

    @Test
    void aWinThatWasNeverSent() {
        line("f2", FLOODED, COST);
        assertViolated("Each win of a flood");
    }

    @Test
    void aDelayedCut() {
        bid("a2", "amid-flood", 32 * SECOND + 1);
        assertViolated("A cut takes hold", "delays no cut");
    }

    @Test
    void aCutHoldsForAsLongAsTheNodeThatGotItLives() {
        history.cuts().removeIf(cut -> cut.campaign().equals("amid-flood"));
        var attempts = List.of(attempt("a", 30_000, 34_000, Attempt.DIED), attempt("b", 40_000, 40_100, 200));
        history.cuts().add(new Cut("amid-flood", "a flood", 0, false, attempts));
        bid("a2", "amid-flood", 35 * SECOND);
        assertThat(verdicts()).allMatch(Verdict::held);
        bid("a3", "amid-flood", 33 * SECOND);
        assertViolated("A cut takes hold", "delays no cut");
    }

    @Test
    void aFloodThatTheLedgerKeptUpWithShowsNothing() {
        history.floodWins().clear();
        history.floodWins().add(new FloodWin("f1", COST, 29 * SECOND, 31 * SECOND, 204));
        assertThat(FloodChecks.cuts(new Evidence(history)).held()).isFalse();
    }
}
