package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Episode;

/** The checks of a changed price and a changed win window. */
class ChangesTest extends DoctoredHistory {
    @Test
    void aBidAtTheOldPrice() {
        bid("p1", "price", 12 * SECOND);
        assertViolated();
        bid("p2", "price", 12 * SECOND + 1);
        assertViolated("A new price");
    }

    @Test
    void aPriceEditThatStopsTheBidding() {
        history.requests().removeIf(request -> request.id().equals("cheaper"));
        assertViolated("A new price");
    }

    @Test
    void aBidAtNeitherPrice() {
        bidOf(new Bid("p1", "price", COST / 4, SECOND), SECOND);
        assertViolated("the right bid");
    }

    @Test
    void newerMoneyThatWaitsForAnOlderWindow() {
        history.episodes().add(new Episode(Condition.LONG_WINDOW, "", 2 * SECOND, 20 * SECOND));
        history.campaigns().put("new", new Campaign("new", COST, 1_000_000, true, false));
        bid("n1", "new", 21 * SECOND);
        history.cuts().add(new Cut("new", "a fault", 0, false, List.of(attempt("a", 22_000, 22_100, 200))));
        read("new", 73, 0, 0);
        assertThat(newerMoney().held())
                .as("with no sign that the window was long")
                .isFalse();
        bidOf(new Bid("long", "roomy", COST, 95 * SECOND), 3 * SECOND);
        assertThat(newerMoney().held()).isTrue();
        read("new", 74, COST, 0);
        assertThat(newerMoney().violated()).isTrue();
    }

    @Test
    void olderMoneyThatWaitsForANewerWindow() {
        history.episodes().add(new Episode(Condition.LONG_WINDOW, "", 12 * SECOND, 20 * SECOND));
        assertThat(olderMoney().held()).isTrue();
        read("cut", 62, COST, 0);
        assertThat(olderMoney().violated()).isTrue();
    }

    @Test
    void aBidThatPromisedTheLongerWindowWaitsForItAndNoLonger() {
        history.episodes().add(new Episode(Condition.LONG_WINDOW, "", 11 * SECOND, 20 * SECOND));
        bidOf(new Bid("long", "cut", COST, 95 * SECOND), 11 * SECOND);
        read("cut", 62, COST, 0);
        assertViolated();
        read("cut", 300, COST, 0);
        history.episodes().add(new Episode(Condition.LEDGER_WHOLE, "", 0, 300 * SECOND));
        assertThat(olderMoney().violated()).isTrue();
    }

    private Verdict olderMoney() {
        return ReturnChecks.releasedBeforeLongWindow(new Evidence(history));
    }

    private Verdict newerMoney() {
        return ReturnChecks.releasedAfterLongWindow(new Evidence(history));
    }
}
