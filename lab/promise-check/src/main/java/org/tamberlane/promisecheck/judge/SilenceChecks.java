package org.tamberlane.promisecheck.judge;

import static org.tamberlane.promisecheck.history.History.SECOND;
import static org.tamberlane.promisecheck.history.History.SILENT_EXCHANGE;

import java.util.function.Predicate;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Request;

/**
 * An exchange whose notices stop for one region's bids. Its share of bids there is measured against the other
 * exchange's, which sends the same traffic to the same bidder.
 */
final class SilenceChecks {
    private static final long TEN_MINUTES = 600 * SECOND;
    /** For wins that were on their way, the election that the scenario causes, and the verdict's way to the bidder. */
    private static final long MARGIN = 15 * SECOND;

    private SilenceChecks() {}

    static Verdict fewBids(Evidence evidence) {
        var verdict = new Verdict("2 An exchange whose notices stop gets 1% of its bids");
        for (Episode silence : evidence.episodes(Condition.NO_NOTICES).toList()) {
            double share = share(evidence, inRegion(silence), silence.from() + TEN_MINUTES + MARGIN, silence.until());
            verdict.expect(share >= 0.004 && share <= 0.02, () -> "a share of " + share + " in " + silence);
            verdict.note("it got %.2f%%".formatted(100 * share));
        }
        return verdict;
    }

    static Verdict otherBidsGoOn(Evidence evidence) {
        var verdict = new Verdict("2 It keeps its bids for ten minutes, in other regions, and after a new win");
        for (Episode silence : evidence.episodes(Condition.NO_NOTICES).toList()) {
            Predicate<Request> there = inRegion(silence);
            long due = silence.from() + TEN_MINUTES;
            long newWin = evidence.stories.stream()
                    .filter(story -> there.test(story.request()) && isSilent(story.request()))
                    .mapToLong(Story::acknowledged)
                    .filter(time -> time > silence.until() && time != Story.NEVER)
                    .min()
                    .orElse(silence.until());
            expectAll(verdict, "just before", share(evidence, there, due - 2 * MARGIN, due - MARGIN));
            expectAll(verdict, "elsewhere", share(evidence, there.negate(), due + MARGIN, silence.until()));
            expectAll(verdict, "after a new win", share(evidence, there, newWin + 3 * SECOND, newWin + MARGIN));
        }
        return verdict;
    }

    private static void expectAll(Verdict verdict, String when, double share) {
        verdict.expect(share > 0.8 && share < 1.25, () -> "a share of " + share + " " + when);
        verdict.note("%.0f%% %s".formatted(100 * share, when));
    }

    private static Predicate<Request> inRegion(Episode silence) {
        return request -> request.region().equals(silence.subject());
    }

    private static boolean isSilent(Request request) {
        return request.exchange().equals(SILENT_EXCHANGE);
    }

    /** Not a number if neither exchange got a bid. */
    private static double share(Evidence evidence, Predicate<Request> where, long from, long until) {
        double[] bids = new double[2];
        evidence.stories.stream()
                .map(Story::request)
                .filter(where.and(
                        request -> !request.test() && from <= request.writeBegan() && request.answeredBy() < until))
                .forEach(request -> bids[isSilent(request) ? 0 : 1]++);
        return bids[0] / bids[1];
    }
}
