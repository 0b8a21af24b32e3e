package org.tamberlane.promisecheck.judge;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.Scenario;

/** Checks a history against each promise. A check's name starts with the number of its promise. */
public final class Judge {
    private Judge() {}

    public static List<Verdict> judge(History history) {
        var evidence = new Evidence(history);
        var completed = new Verdict("The run completed");
        completed.expect(
                history.mishaps().isEmpty(),
                () -> history.mishaps().stream().distinct().limit(8).toList().toString());
        var verdicts = new ArrayList<>(List.of(
                completed,
                BidChecks.wellFormed(evidence),
                BidChecks.onTime(evidence),
                BudgetChecks.exchangeBooks(evidence),
                BudgetChecks.ledgerBooks(evidence),
                BudgetChecks.limits(evidence),
                BudgetChecks.zeroThenPrice(evidence),
                WinChecks.writeOffs(evidence),
                WinChecks.savedOnce(evidence),
                WinChecks.refusedButSaved(evidence),
                WinChecks.corrections(evidence),
                WinChecks.answers(evidence),
                LogChecks.onlyRealWins(evidence),
                LogChecks.agreement(evidence),
                LogChecks.freshReads(evidence),
                DayChecks.booking(evidence),
                DayChecks.biddingGoesOn(evidence),
                ReturnChecks.released(evidence),
                ReturnChecks.spentElsewhere(evidence),
                BudgetChecks.cuts(evidence),
                BidChecks.newPrices(evidence),
                BudgetChecks.refusals(evidence),
                BidChecks.silentWhenCutOff(evidence)));
        if (history.scenario() == Scenario.CRASHES) {
            verdicts.add(BidChecks.billingWindows(evidence));
        }
        if (history.scenario() == Scenario.SPOOLS) {
            verdicts.add(BidChecks.expiry(evidence));
            verdicts.add(WinChecks.spooledPastHorizon(evidence));
            verdicts.add(ReturnChecks.releasedDespiteBacklog(evidence));
            verdicts.add(FloodChecks.savedOnce(evidence));
            verdicts.add(FloodChecks.cuts(evidence));
        }
        if (history.scenario() == Scenario.LINKS) {
            verdicts.add(BudgetChecks.lateBills(evidence));
            verdicts.add(ReturnChecks.releasedAfterLongWindow(evidence));
            verdicts.add(ReturnChecks.releasedBeforeLongWindow(evidence));
        }
        if (history.scenario() == Scenario.CLIENTS) {
            verdicts.add(FloodChecks.leftWins(evidence));
            verdicts.add(CommandChecks.asksAnother(evidence));
            verdicts.add(CommandChecks.speaksUp(evidence));
            verdicts.add(CommandChecks.stopSwitch(evidence));
        }
        if (history.scenario() == Scenario.CONVERSIONS) {
            verdicts.add(EventChecks.countedOnce(history));
        }
        if (history.scenario() == Scenario.SILENCE) {
            verdicts.add(SilenceChecks.fewBids(evidence));
            verdicts.add(SilenceChecks.otherBidsGoOn(evidence));
        }
        return verdicts;
    }
}
