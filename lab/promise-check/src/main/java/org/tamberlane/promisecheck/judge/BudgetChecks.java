package org.tamberlane.promisecheck.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Cut;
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
            atEachBid(evidence.stories(campaign.id()), (story, exposure) -> {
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
            List<Story> stories = evidence.stories(campaign.id());
            long charged = stories.stream().mapToLong(Story::charged).sum();
            Cut cut = evidence.cutByCampaign.get(campaign.id());
            // A bid after a cut shows that the committed money had fallen within the new budget, where it must stay.
            long budget = cut != null
                            && stories.stream()
                                    .anyMatch(s ->
                                            !s.request().test() && s.request().lastSilent() > cut.inForce())
                    ? cut.budget()
                    : campaign.budget();
            verdict.expect(charged <= budget, () -> campaign + " was charged " + charged + " against " + budget);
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

    static Verdict cuts(Evidence evidence) {
        var verdict = new Verdict("5 A cut takes hold in 2 s");
        // The latest bid beyond a new budget: [single edit, bulk or no leader][from arrival, from acknowledgement]
        long[][] worst = new long[2][2];
        for (Cut cut : evidence.history.cuts()) {
            long[] times = worst[cut.fromAcknowledgement() ? 1 : 0];
            atEachBid(evidence.stories(cut.campaign()), (story, exposure) -> {
                long left = story.request().lastSilent();
                if (left > cut.arrived()) {
                    verdict.expect(
                            exposure <= cut.budget() || left <= cut.inForce(),
                            () -> exposure + " after " + cut + " at " + story);
                }
                if (exposure > cut.budget()) {
                    times[0] = Math.max(times[0], left - cut.arrived());
                    times[1] = Math.max(times[1], left - cut.acknowledged());
                }
            });
        }
        return verdict.note(
                "%d cuts. Worst from arrival, and from acknowledgement: single %d and %d ms; bulk or leaderless %d and %d ms"
                        .formatted(
                                evidence.history.cuts().size(),
                                worst[0][0] / 1000,
                                worst[0][1] / 1000,
                                worst[1][0] / 1000,
                                worst[1][1] / 1000));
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
            long opened = story.request().answerRead();
            long closed = Math.max(
                    opened,
                    Math.min(story.windowEnd(), Math.min(story.firstSent(Kind.WIN), story.firstSent(Kind.LOSS))));
            changes.add(new Change(opened, story.bid().cost(), story));
            changes.add(new Change(closed, -story.bid().cost(), null));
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
