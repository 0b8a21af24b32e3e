package org.tamberlane.promisecheck.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Spend;

/** Budgets and cuts, by the exchange's books and by the ledger's. */
final class BudgetChecks {
    private record Change(long time, long amount, @Nullable Story newBid) {}

    private BudgetChecks() {}

    static Verdict exchangeBooks(Evidence evidence) {
        var verdict = new Verdict("2 Wins plus open bids stay within the budget");
        int ranOut = 0;
        for (Campaign campaign : evidence.history.campaigns().values()) {
            long[] peak = {0};
            atEachBid(evidence, campaign.id(), (story, exposure) -> {
                peak[0] = Math.max(peak[0], exposure);
                verdict.expect(exposure <= campaign.budget(), () -> exposure + " against " + campaign + " at " + story);
            });
            ranOut += peak[0] > campaign.budget() * 0.95 ? 1 : 0;
        }
        return verdict.note(ranOut + " campaigns came within 5% of their budgets");
    }

    static Verdict ledgerBooks(Evidence evidence) {
        var verdict = new Verdict("2 Charges stay within the budget");
        for (Campaign campaign : evidence.history.campaigns().values()) {
            Cut cut = evidence.cutByCampaign.get(campaign.id());
            long inForce = cut == null ? Story.NEVER : evidence.start(cut) + Evidence.CUT_TIME;
            for (List<Story> stories : evidence.storiesByBudget(campaign.id())) {
                long charged = stories.stream().mapToLong(Story::charged).sum();
                // A bid after a cut shows that the committed money had fallen within the new budget, where it must
                // stay.
                long budget = cut != null
                                && stories.stream()
                                        .anyMatch(s -> !s.request().test()
                                                && s.request().lastSilent() > inForce)
                        ? cut.budget()
                        : campaign.budget();
                verdict.expect(charged <= budget, () -> campaign + " was charged " + charged + " against " + budget);
            }
        }
        return verdict;
    }

    static Verdict limits(Evidence evidence) {
        var verdict = new Verdict("2 The limit is the greater of the budget and the committed money");
        for (Campaign campaign : evidence.history.campaigns().values()) {
            for (Spend read : evidence.reads(campaign.id())) {
                long committed = read.charged() + read.held();
                verdict.expect(
                        read.held() >= 0
                                && committed <= campaign.budget()
                                && read.limit() == Math.max(read.budget(), committed),
                        () -> read + " of " + campaign);
            }
        }
        return verdict;
    }

    /**
     * Once acknowledged wins have used up a budget, charged or written off, nothing more may be granted. Later bids can
     * then win only the money that was already leased, which is at most one budget. Only budgets with a write-off count.
     */
    static Verdict lateBills(Evidence evidence) {
        var verdict = new Verdict("2 Late bills stop the bidding");
        double worst = 0;
        for (Campaign campaign : evidence.history.campaigns().values()) {
            for (List<Story> stories : evidence.storiesByBudget(campaign.id())) {
                List<Story> wins = stories.stream()
                        .filter(story -> story.acknowledged() != Story.NEVER)
                        .sorted(Comparator.comparingLong(Story::acknowledged))
                        .toList();
                long usedUp = Story.NEVER;
                long billed = 0;
                for (Story win : wins) {
                    billed += win.charged() < win.owed() ? win.media() : win.owed();
                    usedUp = billed >= campaign.budget() ? Math.min(usedUp, win.acknowledged()) : usedUp;
                }
                long since = usedUp;
                if (since != Story.NEVER && wins.stream().anyMatch(win -> win.charged() < win.owed())) {
                    long later = wins.stream()
                            .filter(win -> win.request().writeBegan() > since)
                            .mapToLong(Story::owed)
                            .sum();
                    verdict.expect(
                            later <= campaign.budget(),
                            () -> campaign + " won " + later + " after its bills had reached its budget");
                    worst = Math.max(worst, (double) billed / campaign.budget());
                }
            }
        }
        return verdict.note("the largest bill was %.2f budgets".formatted(worst));
    }

    /** A win at zero keeps its bid's money for its window, so the prices that follow in that time fit the budget. */
    static Verdict zeroThenPrice(Evidence evidence) {
        var verdict = new Verdict("2 Wins at zero and then at their price stay within the budget");
        for (Campaign campaign : evidence.history.campaigns().values()) {
            for (List<Story> stories : evidence.storiesByBudget(campaign.id())) {
                long billed = stories.stream()
                        .filter(story -> story.firstSent(Kind.ZERO) < story.firstSent(Kind.WIN)
                                && story.acknowledged() <= story.windowEnd())
                        .mapToLong(Story::owed)
                        .sum();
                if (billed > 0) {
                    verdict.expect(billed <= campaign.budget(), () -> campaign + " was billed " + billed);
                }
            }
        }
        return verdict;
    }

    static Verdict cuts(Evidence evidence) {
        return cuts(evidence, new Verdict("5 A cut takes hold in 2 s"), cut -> true);
    }

    static Verdict cuts(Evidence evidence, Verdict verdict, Predicate<Cut> judged) {
        Map<String, Long> worstMillis = new TreeMap<>();
        for (Cut cut : evidence.history.cuts().stream().filter(judged).toList()) {
            long[] latest = {0};
            atEachBid(evidence, cut.campaign(), (story, exposure) -> {
                if (exposure > cut.budget()) {
                    long time = story.request().lastSilent();
                    latest[0] = Math.max(latest[0], time - evidence.start(cut, time));
                }
            });
            if (!evidence.stories(cut.campaign()).isEmpty()) {
                verdict.expect(
                        latest[0] <= Evidence.CUT_TIME,
                        () -> "a bid beyond it after " + latest[0] / 1000 + " ms: " + cut);
                worstMillis.merge(cut.bulk() ? "bulk" : cut.during(), latest[0] / 1000, Math::max);
            }
        }
        return verdict.note("the last bid beyond a cut, in ms: " + worstMillis)
                .closest(1000 * worstMillis.values().stream().reduce(0L, Math::max), Evidence.CUT_TIME);
    }

    static Verdict refusals(Evidence evidence) {
        var verdict = new Verdict("5 A node without a majority says so in 0.5 s");
        long worst = 0;
        for (Episode alone : evidence.episodes(Condition.NO_MAJORITY).toList()) {
            for (Cut cut : evidence.history.cuts()) {
                for (Attempt attempt : cut.attempts()) {
                    if (!cut.bulk()
                            && attempt.node().equals(alone.subject())
                            && alone.covers(attempt.sent())
                            && alone.covers(attempt.sent() + Evidence.REFUSAL_TIME)) {
                        long took = attempt.lastSilent() - attempt.sent();
                        worst = Math.max(worst, took);
                        verdict.expect(
                                attempt.status() == 503 && took <= Evidence.REFUSAL_TIME,
                                () -> took / 1000 + " ms during " + cut.during() + ": " + attempt);
                    }
                }
            }
        }
        return verdict.closest(worst, Evidence.REFUSAL_TIME);
    }

    private static void atEachBid(Evidence evidence, String campaign, ObjLongConsumer<Story> exposureAt) {
        evidence.storiesByBudget(campaign).forEach(stories -> atEachBid(stories, exposureAt));
    }

    /**
     * Gives, as each bid comes, the least that the campaign can then be committed to. A bid counts in full until its
     * first notice leaves or its window ends. A win acknowledged in the window counts at the exchange's price from then
     * on, whatever the ledger made of it. Any other win counts as charged, from its acknowledgement.
     */
    private static void atEachBid(List<Story> stories, ObjLongConsumer<Story> exposureAt) {
        List<Change> changes = new ArrayList<>();
        for (Story story : stories) {
            if (story.request().test()) {
                continue;
            }
            long opened = story.request().answeredBy();
            long closed = Math.max(
                    opened,
                    Math.min(story.windowEnd(), Math.min(story.firstSent(Kind.WIN), story.firstSent(Kind.LOSS))));
            changes.add(new Change(opened, story.reserved(), story));
            changes.add(new Change(closed, -story.reserved(), null));
            if (story.acknowledged() <= story.windowEnd() && !story.mayHaveLostFirst()) {
                changes.add(new Change(closed, story.owed(), null));
            } else if (story.acknowledged() != Story.NEVER) {
                changes.add(new Change(story.acknowledged(), story.charged(), null));
            }
        }
        changes.sort(Comparator.comparingLong(Change::time));
        long exposure = 0;
        for (Change change : changes) {
            exposure += change.amount();
            if (change.newBid() != null) {
                exposureAt.accept(change.newBid(), exposure);
            }
        }
    }
}
