package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.FLOODED;
import static org.tamberlane.promisecheck.history.History.SECOND;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Command;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.LeftWin;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.Scenario;

/** The checks of senders that don't wait, and of the product's commands. */
class ClientsTest extends DoctoredHistory {
    ClientsTest() {
        super(Scenario.CLIENTS);
    }

    @BeforeEach
    void soundClients() {
        history.leftWins().add(new LeftWin("f1", COST, "a reset"));
        history.commands().add(new Command("import", 0, SECOND, 3 * SECOND, "1 updated", 0));
        history.episodes().add(new Episode(Condition.STOPPED, "default", 40 * SECOND, 45 * SECOND));
        long time = 43 * SECOND;
        history.requests()
                .add(new Request("none", "roomy", "east", "default", false, TMAX, time, time, time, time, 204, null));
    }

    @Test
    void aSoundHistoryExercisesAndPassesEveryCheck() {
        assertThat(verdicts()).allMatch(Verdict::held);
    }

    @Test
    void aDroppedWin() {
        history.leftWins().add(new LeftWin("f2", COST, "a close"));
        assertViolated("did not wait");
    }

    @Test
    void aWinChargedTwice() {
        line("f1", FLOODED, COST);
        assertViolated("did not wait");
    }

    @Test
    void aWinWrittenOff() {
        history.leftWins().add(new LeftWin("f2", COST, "a close"));
        line("f2", FLOODED, 0);
        assertViolated("did not wait");
    }

    @Test
    void aWinThatWasNeverSent() {
        line("f2", FLOODED, COST);
        assertViolated("did not wait");
    }

    @Test
    void aCommandThatWaitsForAFrozenNode() {
        history.commands().add(new Command("import", 0, SECOND + 1, 2 * SECOND, "1 updated", 0));
        assertViolated("does not wait for a frozen node");
    }

    @Test
    void aCommandThatFailsThoughAMajorityRuns() {
        history.commands().add(new Command("import", 0, SECOND / 2, 2 * SECOND, "no answer", 1));
        assertViolated("does not wait for a frozen node");
    }

    @Test
    void aCommandThatSaysNothing() {
        history.commands().add(new Command("import", 0, SECOND / 2, 3 * SECOND + 1, "1 updated", 0));
        assertViolated("confirms a cut in 3 s");
    }

    @Test
    void aBidAfterTheStopSwitch() {
        bid("s1", "roomy", 42 * SECOND);
        assertViolated();
        bid("s2", "roomy", 42 * SECOND + 1);
        assertViolated("The stop switch");
    }
}
