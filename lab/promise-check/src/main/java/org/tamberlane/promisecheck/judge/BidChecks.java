package org.tamberlane.promisecheck.judge;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Isolation;
import org.tamberlane.promisecheck.history.History.PriceEdit;
import org.tamberlane.promisecheck.history.History.Request;

/** What bids say, and when they come. */
final class BidChecks {
    private BidChecks() {}

    static Verdict wellFormed(Evidence evidence) {
        var verdict = new Verdict("Answers are no-bids or the right bid, with a unique id");
        Set<String> ids = new HashSet<>();
        for (Request request : evidence.history.requests()) {
            Bid bid = request.bid();
            long cost = Objects.requireNonNull(evidence.history.campaigns().get(request.campaign()))
                    .bidCost();
            PriceEdit edit = evidence.priceEditByCampaign.get(request.campaign());
            verdict.expect(
                    bid == null
                            ? request.status() == 204 || request.status() == 0
                            : ids.add(bid.id())
                                    && bid.campaign().equals(request.campaign())
                                    && (bid.cost() == cost || (edit != null && bid.cost() == edit.cost())),
                    request::toString);
        }
        return verdict;
    }

    /** A bid is late if it had not come by its deadline, on time if it was read by then, and otherwise undecided. */
    static Verdict onTime(Evidence evidence) {
        var verdict = new Verdict("1 No bid is late");
        long undecided = 0;
        long leastMargin = Long.MAX_VALUE;
        for (Story story : evidence.stories) {
            Request request = story.request();
            long margin = request.tmax() - (request.lastSilent() - request.writeEnded());
            leastMargin = Math.min(leastMargin, margin);
            if (margin >= 0 && request.answeredBy() - request.writeBegan() > request.tmax()) {
                undecided++;
            } else {
                verdict.expect(margin >= 0, () -> "at least " + -margin + " us late: " + request);
            }
        }
        if (undecided * 100 > evidence.stories.size()) {
            verdict.expect(false, () -> "the checker paused too often to judge: over 1% of bids are undecided");
        }
        return verdict.note(undecided + " undecided because the checker paused; the closest call had at most "
                + leastMargin / 1000 + " ms to spare");
    }

    static Verdict newPrices(Evidence evidence) {
        var verdict = new Verdict("5 A new price takes hold in 2 s");
        long worst = 0;
        for (PriceEdit edit : evidence.history.priceEdits()) {
            long arrived = evidence.arrival(edit.attempts());
            List<Story> stories = evidence.stories(edit.campaign());
            long latest = stories.stream()
                    .filter(story -> story.bid().cost() != edit.cost())
                    .mapToLong(story -> story.request().lastSilent() - arrived)
                    .max()
                    .orElse(0);
            worst = Math.max(worst, latest);
            verdict.expect(latest <= Evidence.CUT_TIME, () -> "the old price after " + latest / 1000 + " ms: " + edit);
            verdict.expect(
                    stories.stream().anyMatch(story -> story.bid().cost() == edit.cost()),
                    () -> "no bid at the new price: " + edit);
        }
        return verdict.closest(worst, Evidence.CUT_TIME);
    }

    static Verdict billingWindows(Evidence evidence) {
        var verdict =
                new Verdict("2 A bid on an imp that bills late promises that long, and its timely win is charged");
        for (Story story : evidence.stories) {
            if (story.statedWindow() > 0) {
                boolean timely = story.acknowledged() <= story.windowEnd()
                        && !story.mayHaveLostFirst()
                        && story.wins().allMatch(win -> win.status() == 204 && win.answered() <= story.windowEnd());
                verdict.expect(
                        story.bid().exp() >= story.statedWindow() && (!timely || story.charged() == story.owed()),
                        story::toString);
            }
        }
        return verdict;
    }

    static Verdict expiry(Evidence evidence) {
        var verdict = new Verdict("2 A bidder with another win_window promises no more than the ledger's");
        for (Episode episode : evidence.episodes(Condition.OTHER_WINDOW).toList()) {
            for (Story story : evidence.stories) {
                if (story.request().region().equals(episode.subject())
                        && episode.covers(story.request().writeBegan())) {
                    verdict.expect(
                            story.bid().exp() > 0
                                    && story.bid().exp() <= Math.max(History.WIN_WINDOW, story.statedWindow()),
                            story::toString);
                }
            }
        }
        return verdict;
    }

    static Verdict silentWhenCutOff(Evidence evidence) {
        var verdict = new Verdict("5 A cut-off region stops bidding in 2 s");
        long longest = 0;
        for (Isolation isolation : evidence.history.isolations()) {
            for (Request request : evidence.history.requests()) {
                long after = request.lastSilent() - isolation.from();
                if (request.region().equals(isolation.region())
                        && after > 0
                        && request.answeredBy() < isolation.until()) {
                    verdict.expect(
                            request.bid() == null || after <= 2 * History.SECOND, () -> isolation + " " + request);
                    longest = Math.max(longest, request.bid() == null ? 0 : after);
                }
            }
        }
        return verdict.closest(longest, 2 * History.SECOND);
    }
}
