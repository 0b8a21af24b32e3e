package org.tamberlane.promisecheck.judge;

import static org.tamberlane.promisecheck.history.History.SECOND;

import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.WinLine;

/** The checks of wins that are notified at zero. */
class ZeroPriceTest extends DoctoredHistory {
    @Test
    void aZeroThatFreesItsMoneyForAnotherBid() {
        zeroThenPrice("z2", SECOND / 2, SECOND, 0);
        assertViolated("Wins plus open bids", "Wins at zero", "Each write-off");
    }

    @Test
    void aPriceThatDoesNotCorrectTheZero() {
        log.replaceAll(line -> line.bid().equals("z1") ? new WinLine("z1", "z1", "zero", TODAY, 0, 0, 0, 0) : line);
        assertViolated("Each write-off", "at that price");
    }

    @Test
    void aZeroMustBeSavedToo() {
        bid("free", "roomy", 0);
        history.notices().add(new Notice("free", Kind.ZERO, 0, true, "west", 2000, 3000, 204));
        assertViolated("An acknowledged win");
        log.add(new WinLine("free", "free", "roomy", TODAY, 0, 0, 0, 0));
        assertViolated();
    }
}
