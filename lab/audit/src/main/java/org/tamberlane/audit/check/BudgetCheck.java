package org.tamberlane.audit.check;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.audit.admin.Dollars;
import org.tamberlane.audit.summary.Account;
import org.tamberlane.audit.summary.Exposure.Point;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.summary.Times;

/** Judges spend against budgets in both sets of books, and times each cut. */
final class BudgetCheck {
    /** A cut tests nothing unless the campaign was bidding beyond it this recently. */
    private static final long RECENTLY = 30 * SECOND;

    private final Tally overspends = new Tally();
    private final Tally slowCuts = new Tally();
    private final Map<String, Long> chargedByCampaign = new HashMap<>();
    private long campaignDays;
    private double fullestShare;
    private int cutsFromArrival;
    private int cutsFromAcknowledgement;
    private long worstFromArrival;
    private long worstFromAcknowledgement;
    private long worstFromFirstAttempt;

    /** No bid without money behind it, by the exchange's books. */
    void checkBids(Account account, BudgetHistory history, long chargedBeforeRun) {
        campaignDays++;
        List<Point> points = account.exposure.points().stream()
                .map(point -> new Point(point.bidTime(), point.committed() + chargedBeforeRun))
                .toList();
        for (Point point : points) {
            // The bid left between its request and its deadline, so a raise within that second may have covered it.
            long allowed =
                    Math.max(history.allowanceAt(point.bidTime()), history.allowanceAt(point.bidTime() + SECOND));
            if (point.committed() > allowed) {
                overspends.add(() -> "%s bid at %s with %s won or awaiting an outcome, and a budget of %s"
                        .formatted(
                                account.campaignDay,
                                Times.instant(point.bidTime()),
                                Dollars.text(point.committed()),
                                Dollars.text(allowed)));
                break;
            }
            fullestShare = Math.max(fullestShare, (double) point.committed() / allowed);
        }
        history.acknowledgedCuts().forEach(cut -> time(cut, points, account));
    }

    /** Spend above a budget that was cut is left to {@link #checkBids}, which knows when each bid was sent. The two amounts differ where a win came after its day was final. */
    void checkLedger(Account account, long ofItsBids, long onItsLine, BudgetHistory history) {
        long charged = Math.max(ofItsBids, onItsLine);
        if (chargedByCampaign.merge(account.campaignDay.campaign(), ofItsBids, Long::sum) > account.totalBudget) {
            overspends.add(() -> "the ledger charged %s more than its total budget of %s"
                    .formatted(account.campaignDay.campaign(), Dollars.text(account.totalBudget)));
        }
        if (charged > history.budgetSince(0)) {
            overspends.add(() -> "the ledger charged %s %s against a budget of %s"
                    .formatted(account.campaignDay, Dollars.text(charged), Dollars.text(history.budgetSince(0))));
        }
    }

    long worstCutNanos() {
        return Math.max(worstFromArrival, worstFromAcknowledgement);
    }

    List<Finding> findings() {
        String cuts = cutsFromArrival == 0
                ? "no cut timed from its arrival"
                : "worst " + Times.span(worstFromArrival) + " of " + cutsFromArrival + " from the edit's arrival";
        if (cutsFromAcknowledgement > 0) {
            cuts += "; bulk, worst " + Times.span(worstFromAcknowledgement) + " of "
                    + cutsFromAcknowledgement + " from its acknowledgement and " + Times.span(worstFromFirstAttempt)
                    + " from its first attempt";
        }
        return List.of(
                Finding.of(
                        Rule.WITHIN_BUDGET,
                        overspends,
                        campaignDays > 0,
                        "%,d budgets, by both sets of books; the fullest reached %.1f%%"
                                .formatted(campaignDays, 100 * fullestShare)),
                Finding.of(Rule.CUTS_TAKE_HOLD, slowCuts, cutsFromArrival + cutsFromAcknowledgement > 0, cuts));
    }

    private void time(BudgetHistory.Cut cut, List<Point> points, Account account) {
        BudgetHistory.Setting setting = cut.setting();
        long lastBeyond = points.stream()
                .filter(point -> point.committed() > setting.allowance() && point.bidTime() < cut.until() - SECOND)
                .mapToLong(Point::bidTime)
                .max()
                .orElse(0);
        if (lastBeyond < setting.from() - RECENTLY) {
            return;
        }
        long took = Math.max(0, lastBeyond - setting.clockStart());
        if (setting.timedFromAcknowledgement()) {
            worstFromFirstAttempt = Math.max(worstFromFirstAttempt, lastBeyond - setting.from());
            cutsFromAcknowledgement++;
            worstFromAcknowledgement = Math.max(worstFromAcknowledgement, took);
        } else {
            cutsFromArrival++;
            worstFromArrival = Math.max(worstFromArrival, took);
        }
        if (took > BudgetHistory.CUT_ALLOWANCE) {
            slowCuts.add(() -> "%s still bid %s after it was cut to %s at %s"
                    .formatted(
                            account.campaignDay,
                            Times.span(took),
                            Dollars.text(setting.allowance()),
                            Times.instant(setting.clockStart())));
        }
    }
}
