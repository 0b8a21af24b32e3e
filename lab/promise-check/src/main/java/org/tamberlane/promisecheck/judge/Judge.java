package org.tamberlane.promisecheck.judge;

import java.util.List;
import org.tamberlane.promisecheck.history.History;

/** Checks a history against each promise. A check's name starts with the number of its promise. */
public final class Judge {
    private Judge() {}

    public static List<Verdict> judge(History history) {
        var evidence = new Evidence(history);
        var completed = new Verdict("The run completed");
        completed.expect(
                history.mishaps().isEmpty(),
                () -> history.mishaps().stream().distinct().limit(8).toList().toString());
        return List.of(
                completed,
                BidChecks.wellFormed(evidence),
                BidChecks.onTime(evidence),
                BudgetChecks.exchangeBooks(evidence),
                BudgetChecks.ledgerBooks(evidence),
                BudgetChecks.limits(evidence),
                WinChecks.writeOffs(evidence),
                WinChecks.savedOnce(evidence),
                WinChecks.refusedButSaved(evidence),
                WinChecks.answers(evidence),
                LogChecks.onlyRealWins(evidence),
                LogChecks.agreement(evidence),
                LogChecks.freshReads(evidence),
                ReturnChecks.released(evidence),
                ReturnChecks.spentElsewhere(evidence),
                BudgetChecks.cuts(evidence),
                BidChecks.silentWhenCutOff(evidence));
    }
}
