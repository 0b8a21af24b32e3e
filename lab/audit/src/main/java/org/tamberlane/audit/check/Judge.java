package org.tamberlane.audit.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.admin.Ledger;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.reference.Delivery;
import org.tamberlane.audit.summary.Account;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.audit.witness.Event.Poll;

/** Runs every check on the exchange's books and the ledger's. */
public final class Judge {
    private Judge() {}

    public static Report judge(Summary recorded, Ledger ledger, Supplier<Delivery> delivery) throws IOException {
        List<FleetNode> nodes = ledger.nodes();
        Summary summary = recorded.among(nodes);
        var reach = new Reach(nodes, summary.events().faults());
        Map<CampaignDay, Spend> spendBefore = spend(summary, ledger);
        WriteOffCheck writeOffs = new WriteOffCheck(summary, spendBefore);
        WinCheck wins = new WinCheck(summary, writeOffs);
        ledger.forEachWin(wins::read);
        wins.finish();
        Map<CampaignDay, Spend> spendAfter = spend(summary, ledger);
        wins.checkSums(spendBefore, spendAfter);

        BudgetCheck budgets = new BudgetCheck();
        HeldMoneyCheck heldMoney = new HeldMoneyCheck(summary, reach);

        Map<String, List<Edit>> edits = summary.events().edits().stream().collect(groupingBy(Edit::campaign));
        ToLongFunction<Spend> paid = spend -> spend.ownCharged() + wins.chargedLater(spend.campaignDay());
        Map<String, BudgetHistory> histories = new HashMap<>();
        for (Account account : summary.accounts()) {
            String campaign = account.campaignDay.campaign();
            Spend spend = spendAfter.get(account.campaignDay);
            BudgetHistory history = new BudgetHistory(account, edits.getOrDefault(campaign, List.of()));
            histories.put(campaign, history);
            budgets.checkBids(account, history, wins.chargedBeforeRun(account.campaignDay));
            if (spend != null) {
                budgets.checkLedger(account, paid.applyAsLong(spend), spend.charged(), history);
                heldMoney.checkLimit(spend);
            }
        }
        for (Account group : summary.groups()) {
            var history = new BudgetHistory(group, edits.getOrDefault(group.campaignDay.campaign(), List.of()));
            List<CampaignDay> members = group.members.stream()
                    .map(id -> new CampaignDay(id, group.campaignDay.day()))
                    .toList();
            budgets.checkBids(
                    group,
                    history,
                    members.stream().mapToLong(wins::chargedBeforeRun).sum());
            List<Spend> spends = members.stream()
                    .map(spendAfter::get)
                    .filter(Objects::nonNull)
                    .toList();
            budgets.checkLedger(
                    group,
                    spends.stream().mapToLong(paid).sum(),
                    spends.stream().mapToLong(Spend::charged).sum(),
                    history);
        }
        Map<String, List<Poll>> polls = summary.events().polls().stream()
                .collect(groupingBy(poll -> poll.spend().campaign()));
        histories.forEach((campaign, history) -> heldMoney.check(polls.getOrDefault(campaign, List.of()), history));

        List<Finding> findings = new ArrayList<>(AnswerCheck.findings(summary.answers()));
        AnswerCheck.caps(summary.answers()).ifPresent(findings::add);
        findings.addAll(budgets.findings());
        findings.addAll(wins.findings());
        findings.addAll(heldMoney.findings());
        findings.add(writeOffs.finding());
        findings.add(GapCheck.finding(summary, reach));
        findings.add(FallCheck.finding(summary, reach));
        findings.sort(Comparator.comparing(Finding::rule));
        return new Report(
                findings,
                Duration.ofNanos(budgets.worstCutNanos()),
                Duration.ofNanos(heldMoney.worstReturnNanos()),
                delivery.get());
    }

    /** A day either side covers every time zone. */
    private static Map<CampaignDay, Spend> spend(Summary summary, Ledger ledger) throws IOException {
        return ledger
                .spend(date(summary.start()).minusDays(1), date(summary.end()).plusDays(1))
                .stream()
                .collect(toMap(Spend::campaignDay, spend -> spend));
    }

    private static LocalDate date(long epochNanos) {
        return LocalDate.ofInstant(Instant.EPOCH.plusNanos(epochNanos), ZoneOffset.UTC);
    }
}
