package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.toSet;
import static org.tamberlane.promisecheck.history.History.SECOND;
import static org.tamberlane.promisecheck.history.History.WIN_WINDOW;

import java.util.Set;
import java.util.function.Predicate;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Day;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Spend;

/** Whether money comes back from nodes that died or were cut off. */
final class ReturnChecks {
    private static final long LEASE = 10 * SECOND;
    private static final long DUE = LEASE + 30 * SECOND + WIN_WINDOW;
    /** Two standing bids on each of four bidders. */
    private static final int BIDS_LEFT_OVER = 8;

    private ReturnChecks() {}

    /** A busy campaign is stopped as each fault begins, so all that it holds, on the victim too, must come free. */
    static Verdict released(Evidence evidence) {
        return released(evidence, new Verdict("4 Held money is released in time"), read -> true);
    }

    static Verdict releasedDespiteBacklog(Evidence evidence) {
        return released(
                evidence,
                new Verdict("4 A backlog of wins holds no other campaign's money"),
                read -> evidence.during(Condition.BACKLOG, read.asked()));
    }

    /** Judges the campaigns that first bid after a longer window, if bids show that it was in force. */
    static Verdict releasedAfterLongWindow(Evidence evidence) {
        long shortAgain = evidence.episodes(Condition.LONG_WINDOW)
                .filter(episode -> evidence.stories.stream()
                        .anyMatch(story -> story.bid().exp() > WIN_WINDOW
                                && episode.covers(story.request().writeBegan())))
                .mapToLong(Episode::until)
                .max()
                .orElse(Story.NEVER);
        return released(
                evidence,
                new Verdict("4 Newer money waits only for its own window"),
                read -> evidence.stories(read.campaign()).stream()
                                .mapToLong(story -> story.request().writeBegan())
                                .min()
                                .orElse(0)
                        > shortAgain);
    }

    /** Judges the campaigns whose last bid came within 3 s of the raising of the window. */
    static Verdict releasedBeforeLongWindow(Evidence evidence) {
        Set<String> stoppedJustBefore = evidence.history.cuts().stream()
                .map(Cut::campaign)
                .filter(campaign -> {
                    long lastBid = evidence.stories(campaign).stream()
                            .mapToLong(story -> story.request().writeBegan())
                            .max()
                            .orElse(0);
                    return evidence.episodes(Condition.LONG_WINDOW)
                            .anyMatch(episode -> Math.abs(episode.from() - lastBid) < 3 * SECOND);
                })
                .collect(toSet());
        return released(
                evidence,
                new Verdict("4 Money bid just before a longer window waits only for its own"),
                read -> stoppedJustBefore.contains(read.campaign()));
    }

    /** How much longer than usual the campaign's bids promised to wait, while the ledger's window was long. */
    private static long longerWindow(Evidence evidence, String campaign) {
        return evidence.stories(campaign).stream()
                .filter(story ->
                        evidence.during(Condition.LONG_WINDOW, story.request().answeredBy()))
                .mapToLong(story -> story.bid().exp() - WIN_WINDOW)
                .reduce(0, Math::max);
    }

    private static Verdict released(Evidence evidence, Verdict verdict, Predicate<Spend> judged) {
        long worst = 0;
        long worstOnTheClock = 0;
        long worstOfLong = 0;
        for (Cut cut : evidence.history.cuts()) {
            if (cut.budget() > 0) {
                continue;
            }
            long arrived = evidence.arrival(cut.attempts());
            long due = DUE + longerWindow(evidence, cut.campaign());
            boolean billsLate = cut.campaign().startsWith(History.MIXED_WINDOWS);
            for (Spend read :
                    evidence.reads(cut.campaign()).stream().filter(judged).toList()) {
                long waited = evidence.timeWithLedger(arrived, read.asked());
                if (waited > due) {
                    boolean mayWait = billsLate && waited <= due + History.BILLING_WINDOW;
                    verdict.expect(
                            read.held() == (mayWait ? read.heldLong() : 0),
                            () -> read + ", " + waited / 1000 + " ms after " + cut);
                }
                long heldLong = billsLate ? read.heldLong() : 0;
                worstOfLong = Math.max(worstOfLong, heldLong > 0 ? waited : 0);
                if (read.held() > heldLong) {
                    worst = Math.max(worst, waited);
                    worstOnTheClock = Math.max(worstOnTheClock, read.asked() - arrived);
                }
            }
        }
        verdict.note("last seen held after %.1f s of the %d allowed, or %.1f s with ledger outages"
                        .formatted(worst / 1e6, DUE / SECOND, worstOnTheClock / 1e6))
                .closest(worst, DUE);
        return worstOfLong == 0
                ? verdict
                : verdict.note("and of the money for long billing windows,")
                        .closest(worstOfLong, DUE + History.BILLING_WINDOW);
    }

    static Verdict spentElsewhere(Evidence evidence) {
        var verdict = new Verdict("4 A campaign that always wins spends its whole budget");
        long mostLeft = 0;
        String lastDay = evidence.history.days().stream()
                .map(Day::date)
                .max(String::compareTo)
                .orElse("");
        for (Campaign campaign : evidence.history.campaigns().values()) {
            if (campaign.alwaysWins()) {
                long charged = evidence.stories(campaign.id()).stream()
                        .filter(story -> !campaign.daily() || story.loggedDay().equals(lastDay))
                        .mapToLong(Story::charged)
                        .sum();
                long bidsLeft = (campaign.budget() - charged) / campaign.gross(campaign.bidCost());
                mostLeft = Math.max(mostLeft, bidsLeft);
                verdict.expect(bidsLeft <= BIDS_LEFT_OVER, () -> campaign + " has " + bidsLeft + " bids' worth left");
            }
        }
        return verdict.note("at most " + mostLeft + " bids' worth was left");
    }
}
