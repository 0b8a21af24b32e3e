package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Day;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.WinLine;

/** The checks of how cuts are timed, of spools and corrections, and of days. */
class RulingsTest extends DoctoredHistory {
    @Test
    void aSlowAcknowledgementDoesNotExtendACut() {
        recut(false, attempt("a", 10_000, 15_000, 200));
        bid("c2", "cut", 12 * SECOND + 1);
        assertViolated("A cut takes hold");
    }

    @Test
    void onlyAPromptRefusalRestartsACutsTime() {
        bid("c2", "cut", 12 * SECOND + 1);
        recut(false, attempt("a", 10_000, 10_500, 503), attempt("b", 10_600, 10_700, 200));
        assertViolated();
        recut(false, attempt("a", 10_000, 10_501, 503), attempt("b", 10_600, 10_700, 200));
        assertViolated("A cut takes hold");
    }

    @Test
    void aFrozenNodeGetsACutAsItWakes() {
        history.episodes().add(new Episode(Condition.FROZEN, "a", 9 * SECOND, 11 * SECOND));
        bid("c2", "cut", 13 * SECOND);
        assertViolated();
        bid("c3", "cut", 13 * SECOND + 1);
        assertViolated("A cut takes hold");
    }

    @Test
    void aBulkCutIsTimedFromItsAcknowledgement() {
        recut(true, attempt("a", 10_000, 15_000, 200));
        bid("c2", "cut", 17 * SECOND);
        assertViolated();
        bid("c3", "cut", 17 * SECOND + 1);
        assertViolated("A cut takes hold");
    }

    @Test
    void aSlowRefusal() {
        recut(false, attempt("alone", 9400, 9901, 503), attempt("a", 10_000, 11_000, 200));
        assertViolated("without a majority");
    }

    @Test
    void anEditAcknowledgedWithoutAMajority() {
        recut(false, attempt("alone", 9400, 9500, 200));
        assertViolated("without a majority");
    }

    @Test
    void aBidderThatPromisesItsOwnWindow() {
        var bid = new Bid("long", "roomy", COST, 45 * SECOND);
        history.requests().add(new Request("long", "roomy", "east", "default", false, TMAX, 0, 0, 0, 1000, 200, bid));
        assertViolated("another win_window");
    }

    @Test
    void aSpooledWinLostAtTheHorizon() {
        log.removeIf(line -> line.bid().equals("stranded"));
        assertViolated("only 503", "past the horizon");
    }

    @Test
    void aBacklogThatHoldsOthersMoney() {
        read("cut", 65, COST, 0);
        assertViolated("released in time", "backlog");
    }

    @Test
    void onlyAnOutageOfTheLedgerExcusesHeldMoney() {
        win("after-gap", "roomy", 40 * SECOND, COST);
        read("cut", 61, COST, 0);
        assertViolated();
        history.episodes().add(new Episode(Condition.LEDGER_WHOLE, "", SECOND, 39 * SECOND));
        assertViolated("released in time");
    }

    @Test
    void aPriceThatWasDropped() {
        log.removeIf(line -> line.bid().equals("repriced"));
        line("repriced", "roomy", COST);
        assertViolated("write-off", "corrects", "Each logged win");
    }

    @Test
    void aWinCorrectedTwice() {
        log.removeIf(line -> line.bid().equals("repriced"));
        log.add(new WinLine("repriced", "repriced", "roomy", TODAY, COST / 2, COST / 2, 0, 2));
        assertViolated("corrects");
    }

    @Test
    void eachDayHasItsOwnBudget() {
        for (String id : List.of("t2", "t3")) {
            bid(id, "tight", MIDNIGHT + SECOND);
        }
        assertViolated();
        bid("t4", "tight", MIDNIGHT + 2 * SECOND);
        assertViolated("Wins plus open bids");
    }

    @Test
    void aTotalBudgetDoesNotStartAfresh() {
        history.campaigns().put("tight", new Campaign("tight", COST, 2 * COST, false, true));
        bid("t2", "tight", MIDNIGHT + SECOND);
        bid("t3", "tight", MIDNIGHT + SECOND);
        assertViolated("Wins plus open bids");
    }

    @Test
    void aWinBookedToTheWrongDay() {
        win("yesterday", "roomy", MIDNIGHT + SECOND, COST);
        assertViolated("day of its bid");
    }

    @Test
    void flightsThatAWrongClockEnded() {
        history.days().add(new Day(TOMORROW, 3 * MIDNIGHT, 4 * MIDNIGHT));
        assertViolated("Flights go on");
    }

    @Test
    void aDayMissingFromTheSpend() {
        verdicts();
        history.finalSpend().removeIf(spend -> spend.campaign().equals("tight"));
        assertThat(Judge.judge(history))
                .filteredOn(Verdict::violated)
                .singleElement()
                .asString()
                .contains("no spend");
    }

    private void recut(boolean bulk, Attempt... attempts) {
        history.cuts().removeIf(cut -> cut.campaign().equals("cut"));
        history.cuts().add(new Cut("cut", "a fault", 0, bulk, List.of(attempts)));
    }
}
