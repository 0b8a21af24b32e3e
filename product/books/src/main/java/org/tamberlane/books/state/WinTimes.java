package org.tamberlane.books.state;

/**
 * When a campaign's wins have come, as this replica has seen them. It only advises the pacer, and is in no snapshot, so
 * it may use floating point. Times are ledger times.
 */
public final class WinTimes {
    /** Five times as long as a typical notice takes. */
    static final long SLOW_MILLIS = 12_500;

    /** The delay is an average of about so many wins. */
    private static final double WINS_REMEMBERED = 64;

    private final SlowWins slow = new SlowWins();

    private long count;
    private long heardMillis;
    private double delayMillis;
    private long slowWinsHeard;
    private boolean hasJudgedSinceWin;

    // Of the latest win's day.
    private int epochDay;
    private double nanoUsdPerWin;
    private double earlierNanoUsdPerWin;

    private int carriedToEpochDay;
    private long carriedNanoUsd;

    public SlowWins slow() {
        return slow;
    }

    /** Of this day and earlier ones. */
    public long count() {
        return count;
    }

    /** What was bid for each win on the last day before this one that had any, or zero. */
    public double earlierNanoUsdPerWin(Day day) {
        return day.epochDay() == epochDay ? earlierNanoUsdPerWin : nanoUsdPerWin;
    }

    /** The part of a day's resolved money that was bid on an earlier day, and so says nothing of its prices. */
    public long carriedNanoUsd(Day day) {
        return day.epochDay() == carriedToEpochDay ? carriedNanoUsd : 0;
    }

    /** When wins last told how many bids win, or zero. A slow one does that only when a period is judged. */
    public long heardMillis() {
        return heardMillis;
    }

    /** How long those wins took. */
    public double delayMillis() {
        return delayMillis;
    }

    /** Takes note of the time that has passed. That can't wait for a win, as a campaign that is held back gets none. */
    public void judge(CampaignBook book, Timeline timeline) {
        hasJudgedSinceWin |= slow.judge(book, timeline, false);
    }

    /** Call it before the win resolves its bid. */
    void noteWin(CampaignBook book, long stampMillis, long reservedNanoUsd, Timeline timeline) {
        long now = timeline.ledgerMillis();
        long delay = Math.max(0, now - stampMillis);
        boolean hasJudged = slow.judge(book, timeline, true) || hasJudgedSinceWin;
        hasJudgedSinceWin = false;
        countWin(book.today());
        if (delay <= SLOW_MILLIS) {
            slow.notePromptWin(stampMillis, reservedNanoUsd, timeline);
            hear(delay, 1, now);
            return;
        }
        if (hasJudged && slow.isKnown()) {
            hear(slow.meanMillis(), (double) (slow.count() - slowWinsHeard), now);
            slowWinsHeard = slow.count();
        }
        slow.noteWin(stampMillis, reservedNanoUsd, timeline);
    }

    void noteLoss(long stampMillis, long reservedNanoUsd, Timeline timeline) {
        slow.noteOther(stampMillis, reservedNanoUsd, timeline.ledgerMillis() - stampMillis > SLOW_MILLIS, timeline);
    }

    /** Takes a notice that is counted on a later day than its bid's. */
    void noteCarried(int toEpochDay, long reservedNanoUsd) {
        carriedNanoUsd = (toEpochDay == carriedToEpochDay ? carriedNanoUsd : 0) + reservedNanoUsd;
        carriedToEpochDay = toEpochDay;
    }

    private void countWin(Day day) {
        count++;
        slow.countWin();
        earlierNanoUsdPerWin = earlierNanoUsdPerWin(day);
        epochDay = day.epochDay();
        nanoUsdPerWin = (double) Math.max(0, day.usedNanoUsd()) / (double) (day.wins() + 1);
    }

    private void hear(long delay, double wins, long nowMillis) {
        double weight = heardMillis == 0 ? 1 : Math.min(1, wins / WINS_REMEMBERED);
        delayMillis += weight * ((double) delay - delayMillis);
        // A straggler says nothing of the bids since.
        heardMillis = Math.max(heardMillis, nowMillis - Math.max(0, delay - (long) delayMillis));
    }
}
