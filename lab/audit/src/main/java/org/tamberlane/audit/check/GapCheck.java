package org.tamberlane.audit.check;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.check.Reach.Span;
import org.tamberlane.audit.summary.Gaps.Gap;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.summary.Times;
import org.tamberlane.audit.witness.Event;

/** From the first fault on, no region that can reach a majority may go 0.25 s without bids for a funded campaign. */
final class GapCheck {
    private static final long ALLOWANCE = SECOND / 4;
    private static final long REGION_RECOVERY = 2 * SECOND;
    private static final long LEDGER_RECOVERY = 5 * SECOND;

    private GapCheck() {}

    static Finding finding(Summary summary, Reach reach) {
        if (reach.faults().isEmpty() || summary.gaps().bidsWatched() == 0) {
            String lack = reach.faults().isEmpty() ? "no fault is on record" : "no campaign was fit to watch";
            return Finding.of(Rule.NO_GAP, new Tally(), false, lack);
        }
        Set<String> maybeSpent = maybeSpent(summary);
        var offences = new Tally();
        long worst = 0;
        for (Gap gap : summary.gaps().all()) {
            if (maybeSpent.contains(gap.campaign())) {
                continue;
            }
            for (Span span : unexcused(gap, reach)) {
                long nanos = span.to() - span.from();
                worst = Math.max(worst, nanos);
                if (nanos >= ALLOWANCE) {
                    offences.add(() -> "%s made no bid for %s for %s from %s"
                            .formatted(gap.region(), gap.campaign(), Times.span(nanos), Times.instant(span.from())));
                }
            }
        }
        return Finding.of(
                Rule.NO_GAP,
                offences,
                true,
                "worst %s, among %,d bids watched"
                        .formatted(Times.span(worst), summary.gaps().bidsWatched()));
    }

    /** The campaigns that may have lacked money for want of budget. */
    static Set<String> maybeSpent(Summary summary) {
        return summary.accounts().stream()
                .filter(account -> account.bidMoney > Math.min(account.budgetAtStart, account.totalBudget) / 4)
                .map(account -> account.campaignDay.campaign())
                .collect(Collectors.toSet());
    }

    /** When none of these bidders could be expected to bid. */
    static List<Span> excuses(List<FleetNode> bidders, Reach reach) {
        List<Span> excuses = new ArrayList<>();
        reach.withoutMajority().forEach(span -> excuses.add(extended(span, LEDGER_RECOVERY)));
        reach.withoutMajority(bidders).forEach(span -> excuses.add(extended(span, REGION_RECOVERY)));
        return excuses;
    }

    private static List<Span> unexcused(Gap gap, Reach reach) {
        List<FleetNode> bidders = gap.bidders().stream()
                .map(name -> new FleetNode(name, "bidder", gap.region()))
                .toList();
        List<Span> excuses = excuses(bidders, reach);
        excuses.add(new Span(0, reach.faults().getFirst().start()));
        excuses.add(new Span(Event.NEVER, Event.NEVER));
        excuses.sort(Comparator.comparingLong(Span::from));
        List<Span> left = new ArrayList<>();
        long from = gap.from();
        for (Span excuse : excuses) {
            long to = Math.min(excuse.from(), gap.to());
            if (from < to) {
                left.add(new Span(from, to));
            }
            from = Math.max(from, excuse.to());
        }
        return left;
    }

    private static Span extended(Span span, long nanos) {
        return span.to() == Event.NEVER ? span : new Span(span.from(), span.to() + nanos);
    }
}
