package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Kind;

/** The check of an exchange that bills every win after its window. */
class LateBillsTest extends DoctoredHistory {
    @Test
    void onlyMoneyAlreadyLeasedMayBeBidOnceTheBillsReachTheBudget() {
        history.campaigns().put("late", new Campaign("late", COST, COST, true, false));
        assertThat(lateBills().held()).as("with no write-off").isFalse();
        billedLate(0);
        billedLate(41);
        assertThat(lateBills().held()).isTrue();
        billedLate(75);
        assertThat(lateBills().violated()).isTrue();
    }

    private void billedLate(long second) {
        String id = "late-" + second;
        bid(id, "late", second * SECOND);
        notice(id, Kind.WIN, (second + 40) * SECOND, 204);
        line(id, "late", 0);
    }

    private Verdict lateBills() {
        return BudgetChecks.lateBills(new Evidence(history));
    }
}
