package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.Scenario;

/** The checks of bids, budgets and wins. */
class JudgeTest extends DoctoredHistory {
    @Test
    void aSoundHistoryExercisesAndPassesEveryCheck() {
        assertThat(verdicts()).allMatch(Verdict::held);
    }

    @Test
    void anEmptyHistoryDoesNotPass() {
        assertThat(Judge.judge(History.empty(Scenario.SPOOLS)))
                .filteredOn(Verdict::held)
                .hasSize(1);
    }

    @Test
    void aMishap() {
        history.mishaps().add("a node never came back");
        assertViolated("The run completed");
    }

    @Test
    void aRepeatedBidId() {
        bid("lost-0", "roomy", SECOND);
        assertViolated("unique id");
    }

    @Test
    void aLateBid() {
        answered("late", "roomy", 0, TMAX + 1, TMAX + 2);
        assertViolated("No bid is late");
    }

    @Test
    void theCheckersOwnPauseIsNotLatenessUnlessItHidesTooMuch() {
        answered("paused", "roomy", 0, 1000, SECOND);
        assertViolated();
        answered("paused-2", "roomy", 0, 1000, SECOND);
        answered("paused-3", "roomy", 0, 1000, SECOND);
        assertViolated("No bid is late");
    }

    @Test
    void anOpenBidBeyondTheBudget() {
        bid("t2", "tight", SECOND);
        bid("t3", "tight", 12 * SECOND);
        assertViolated();
        bid("t4", "tight", 13 * SECOND);
        assertViolated("Wins plus open bids");
    }

    @Test
    void chargesBeyondTheBudget() {
        for (String id : List.of("t2", "t3")) {
            bid(id, "tight", id.equals("t2") ? 0 : 11 * SECOND);
            notice(id, Kind.WIN, 30 * SECOND, 204);
            line(id, "tight", COST);
        }
        assertViolated("Charges stay");
    }

    @Test
    void aWrongLimit() {
        history.spendReads().add(new Spend("cut", TODAY, 0, 0, 0, 0, COST, 0, 0, 0));
        assertViolated("The limit");
    }

    @Test
    void aTimelyWinWrittenOff() {
        win("t2", "tight", 0, 0);
        assertViolated("write-off");
    }

    @Test
    void aLateWinWrittenOffDespiteFreeMoney() {
        notice("lost-0", Kind.WIN, 30 * SECOND, 204);
        line("lost-0", "roomy", 0);
        assertViolated("write-off");
    }

    @Test
    void aLostWin() {
        log.removeFirst();
        assertViolated("An acknowledged win");
    }

    @Test
    void aDoubledWin() {
        line("t1", "tight", COST);
        assertViolated("An acknowledged win", "Each logged win");
    }

    @Test
    void aLostSpooledWin() {
        log.removeLast();
        assertViolated("only 503");
    }

    @Test
    void aForgedNoticeTaken() {
        notice("lost-0", Kind.FORGED, 0, 204);
        assertViolated("right answer");
        line("lost-0", "roomy", COST);
        assertViolated("write-off", "right answer", "Each logged win");
    }

    @Test
    void aWinRefusedBeforeTheHorizon() {
        notice("lost-0", Kind.WIN, 90 * SECOND, 410);
        assertViolated("right answer");
    }

    @Test
    void aRepeatOfASavedWinThatIsRefused() {
        notice("z1", Kind.WIN, 900 * SECOND, 410);
        assertViolated("right answer");
    }

    @Test
    void aRepeatOfASavedWinIsAcknowledgedAtAnyAge() {
        notice("z1", Kind.WIN, 900 * SECOND, 204);
        assertViolated();
    }

    @Test
    void replicasThatDiffer() {
        history.winLogByReplica().put("b", log.subList(0, 1));
        assertViolated("Every replica");
    }

    @Test
    void aStaleRead() {
        read("tight", 1, 0, 0);
        assertViolated("A read sees");
    }

    @Test
    void moneyHeldTooLong() {
        read("cut", 61, COST, 0);
        assertViolated("released in time");
    }

    @Test
    void moneyNeverSpent() {
        history.campaigns().put("tight", new Campaign("tight", COST, 10 * COST, true, true));
        assertViolated("whole budget");
    }

    @Test
    void aBidAfterACut() {
        bid("c2", "cut", 12 * SECOND + 1);
        assertViolated("A cut takes hold");
    }

    @Test
    void aBidFromACutOffRegion() {
        bid("i2", "roomy", 73 * SECOND + 1);
        assertViolated("cut-off region");
    }
}
