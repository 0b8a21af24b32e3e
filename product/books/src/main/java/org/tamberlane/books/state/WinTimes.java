package org.tamberlane.books.state;

/**
 * When a campaign's wins have come, as this replica has seen them. It only advises the pacer, and is in no snapshot, so
 * it may use floating point. Times are ledger times.
 */
public final class WinTimes {
    /** Five times as long as a typical notice takes. */
    private static final long SLOW_MILLIS = 12_500;

    /** The averages are of about so many wins, and the slow share is also of so many steps of the front. */
    private static final double WINS_REMEMBERED = 64;

    private static final double STEPS_REMEMBERED = 12;

    /** So many slow wins may be chance. */
    private static final double STRAY_WINS = 3;

    /** The bids in a longer gap between slow wins were made in other times. */
    private static final long LONGEST_STEP_MILLIS = 120_000;

    private long slowWins;
    private long heardMillis;
    private double delayMillis;

    /** The start of the newest period that has had a slow win. */
    private long frontMillis;

    private long frontMovedMillis;
    private long judgedUntilMillis;
    private long slowWinsAtFront;
    private long resolvedAtFront;

    /** What the bids of the slow wins since then had reserved. An impression may count as many. */
    private double wonSinceFrontNanoUsd;

    // Fading counts of the bids before the front.
    private double slowlyWon;
    private double judged;

    public long slowWins() {
        return slowWins;
    }

    /** When wins last told how many bids win, or zero. A slow one does that only when it moves the front. */
    public long heardMillis() {
        return heardMillis;
    }

    /** How long those wins took. */
    public double delayMillis() {
        return delayMillis;
    }

    /** Slow wins have come for the bids before this time, and have yet to for the later ones. */
    public long frontMillis() {
        return frontMillis;
    }

    /** The share of the bids just before the front that had a slow win, or zero if the front has stood for so long. */
    public double slowShare(long nowMillis, long lastingMillis) {
        boolean isKnown = slowlyWon > STRAY_WINS && nowMillis - frontMovedMillis < lastingMillis;
        return isKnown ? (slowlyWon - STRAY_WINS) / judged : 0;
    }

    /** Call it before the win resolves its bid. */
    void note(CampaignBook book, long stampMillis, long reservedNanoUsd, long nowMillis) {
        long delay = Math.max(0, nowMillis - stampMillis);
        if (delay <= SLOW_MILLIS) {
            hear(delay, 1, nowMillis);
            return;
        }
        long periodStart = Timeline.periodOf(stampMillis) * Timeline.PERIOD_MILLIS;
        if (periodStart > frontMillis) {
            if (delay > 2 * (frontMovedMillis - frontMillis)) {
                // Wins this late are news, and what strays said before them is no guide.
                slowlyWon = 0;
                judged = 0;
                judgedUntilMillis = periodStart;
            } else if (periodStart - frontMillis > LONGEST_STEP_MILLIS) {
                judgedUntilMillis = periodStart;
            } else {
                judge(book);
                if (slowlyWon > 2 * STRAY_WINS) {
                    hear(delay, (double) (slowWins - slowWinsAtFront), nowMillis);
                }
            }
            frontMillis = periodStart;
            frontMovedMillis = nowMillis;
            slowWinsAtFront = slowWins;
            wonSinceFrontNanoUsd = 0;
            resolvedAtFront = book.today().resolvedNanoUsd();
        }
        slowWins++;
        wonSinceFrontNanoUsd += (double) reservedNanoUsd;
    }

    private void hear(long delay, double wins, long nowMillis) {
        double weight = heardMillis == 0 ? 1 : Math.min(1, wins / WINS_REMEMBERED);
        delayMillis += weight * ((double) delay - delayMillis);
        // A straggler says nothing of the bids since.
        heardMillis = Math.max(heardMillis, nowMillis - Math.max(0, delay - (long) delayMillis));
    }

    /** Counts the bids that the front passed when it last moved. Those that are still open are taken as lost. */
    private void judge(CampaignBook book) {
        double wins = (double) (slowWins - slowWinsAtFront);
        double open =
                (double) (book.unresolvedSinceNanoUsd(judgedUntilMillis) - book.unresolvedSinceNanoUsd(frontMillis));
        judgedUntilMillis = frontMillis;
        double resolved = (double) (book.today().resolvedNanoUsd() - resolvedAtFront);
        double bids =
                (Math.max(0, open) + Math.max(0, resolved)) / Math.max(1, wonSinceFrontNanoUsd / Math.max(1, wins));
        double left = Math.max(1 - 1 / STEPS_REMEMBERED, Math.exp(-wins / WINS_REMEMBERED));
        slowlyWon = left * slowlyWon + wins;
        judged = left * judged + Math.max(wins, bids);
    }
}
