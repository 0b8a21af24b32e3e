package org.tamberlane.books.pacing;

import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.CampaignTerms;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.SlowWins;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.state.WinTimes;
import org.tamberlane.campaign.Campaign;

/**
 * What a campaign's latest wins say of its open bids. The day's totals take hours to show that its results have changed.
 * A long run of bids without a win means that all lose now, or that notices have become slow and all may have won.
 *
 * @param wins of this day, and of earlier ones as far as this replica has seen them
 * @param slowWins the slow ones among them, but for bursts that showed no habit
 * @param earlierNanoUsdPerWin what was bid for each win on an earlier day, or zero if that is not known
 * @param slowShare the share of its bids that should get a slow win
 * @param slowNanoUsd the open bids' money that should still get one
 * @param silentNanoUsd the open bids since its wins stopped, or zero if chance could explain them
 */
public record AwaitedWins(
        long wins,
        long slowWins,
        double earlierNanoUsdPerWin,
        double slowShare,
        double slowNanoUsd,
        long silentNanoUsd) {
    /** By chance, so many wins in a row are missing once in 20,000 times. */
    private static final double MISSING_WINS = 10;

    /** A campaign that wins one bid in fifty may need so many for its next win. */
    private static final double TRIAL_BIDS = 300;

    /** They may all have won, so they are at most this share of what the day has left. */
    private static final double TRIAL_SHARE = 0.015;

    /** What the plan itself lets out in this time is part of them, so a fast plan gets no more. */
    private static final double TRIAL_MILLIS = 75_000;

    static AwaitedWins of(CampaignBook book, Timeline timeline, long openNanoUsd) {
        WinTimes times = book.winTimes();
        long now = timeline.ledgerMillis();
        long silent = openNanoUsd == 0 ? 0 : Math.min(openNanoUsd, silentNanoUsd(book, now));
        double trial = trialNanoUsd(book, timeline);
        long wins = Math.max(times.count(), book.today().wins());
        double earlier = times.earlierNanoUsdPerWin(book.today());
        SlowWins slow = times.slow();
        double awaited = Math.min(slow.awaitedNanoUsd(book, timeline), (double) openNanoUsd);
        boolean hasHeard = times.heardMillis() != 0;
        // A replica that has just read a snapshot knows nothing of the day's wins.
        if (!hasHeard && silent > 0 && book.today().wins() <= slow.count() && (double) openNanoUsd > trial) {
            return new AwaitedWins(
                    wins, slow.habitualCount(), earlier, 1, Math.max(awaited, (double) openNanoUsd - trial), 0);
        }
        boolean isSilent = hasHeard && (double) silent > trial;
        return new AwaitedWins(
                wins, slow.habitualCount(), earlier, slow.share(timeline), awaited, isSilent ? silent : 0);
    }

    /** So much may be bid without a win before that raises any doubt. Only bids can find out how many win. */
    private static double trialNanoUsd(CampaignBook book, Timeline timeline) {
        CampaignTerms terms = book.terms();
        Day day = book.today();
        double millisLeft =
                Math.max(1, (double) (Math.min(day.endMillis(), terms.endMillis()) - timeline.wallMillis()));
        double total = (double) (terms.totalNanoUsd() - book.budget().lifetimeChargedNanoUsd());
        if (terms.pacing() == Campaign.Pacing.FLIGHT) {
            total *= millisLeft / Math.max(1, (double) (terms.endMillis() - timeline.wallMillis()));
        }
        double left = Math.max(0, Math.min(total, (double) (day.budgetNanoUsd() - day.chargedNanoUsd())));
        double trial = Math.min(TRIAL_BIDS * (double) terms.bidNanoUsd(), TRIAL_SHARE * left);
        return Math.max(0, trial - left * TRIAL_MILLIS / millisLeft);
    }

    private static long silentNanoUsd(CampaignBook book, long nowMillis) {
        WinTimes times = book.winTimes();
        long delayMillis = (long) times.delayMillis();
        if (nowMillis - times.heardMillis() <= Math.max(DayMoney.YOUNG_MILLIS, 2 * delayMillis)) {
            return 0;
        }
        // The period of the last winning bid may have had no other after it.
        long next = Math.max(0, times.heardMillis() - delayMillis) / Timeline.PERIOD_MILLIS + 1;
        long since = book.unresolvedSinceNanoUsd(next * Timeline.PERIOD_MILLIS);
        long silent =
                since - book.unresolvedSinceNanoUsd(nowMillis - Math.max(Timeline.PERIOD_MILLIS, 2 * delayMillis));
        Day day = book.today();
        double bid = (double) Math.max(1, book.terms().bidNanoUsd());
        // Before any win, final losses say nothing of the bids that are still open.
        double before = times.heardMillis() == 0 ? 0 : Math.max(0, (double) day.usedNanoUsd() - (double) since);
        double first = Math.max(bid, times.earlierNanoUsdPerWin(day));
        double nanoUsdPerWin = Math.max(bid, (before + first) / (double) (day.wins() + 1));
        return (double) silent > MISSING_WINS * nanoUsdPerWin ? silent : 0;
    }
}
