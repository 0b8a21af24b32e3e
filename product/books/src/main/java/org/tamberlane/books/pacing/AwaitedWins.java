package org.tamberlane.books.pacing;

import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.SlowWins;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.state.WinTimes;

/**
 * What a campaign's latest wins say of its open bids. The day's totals take hours to show that its results have changed.
 * A long run of bids without a win means that all lose now, or that notices have become slow and all may have won.
 *
 * @param slowWins of this day and earlier ones, but for bursts that are over
 * @param slowShare the share of its bids that should get a slow win
 * @param slowNanoUsd the open bids' money that should still get one
 * @param silentNanoUsd the open bids since its wins stopped, or zero if chance could explain them
 */
public record AwaitedWins(long slowWins, double slowShare, double slowNanoUsd, long silentNanoUsd) {
    /** By chance, so many wins in a row are missing once in 20,000 times. */
    private static final double MISSING_WINS = 10;

    static AwaitedWins of(CampaignBook book, Timeline timeline, long awaitingNanoUsd) {
        WinTimes times = book.winTimes();
        long now = timeline.ledgerMillis();
        long silent = awaitingNanoUsd == 0 ? 0 : Math.min(awaitingNanoUsd, silentNanoUsd(book, now));
        SlowWins slow = times.slow();
        boolean hasHeard = times.heardMillis() != 0;
        // A replica that has just read a snapshot knows nothing of the day's wins.
        if (!hasHeard && silent > 0 && book.today().wins() <= slow.count()) {
            return new AwaitedWins(slow.habitualCount(), 1, (double) awaitingNanoUsd, 0);
        }
        double awaited = Math.min(slow.awaitedNanoUsd(book, timeline), (double) awaitingNanoUsd);
        return new AwaitedWins(slow.habitualCount(), slow.share(timeline), awaited, hasHeard ? silent : 0);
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
        double nanoUsdPerWin = Math.max(bid, (before + bid) / (double) (day.wins() + 1));
        return (double) silent > MISSING_WINS * nanoUsdPerWin ? silent : 0;
    }
}
