package org.tamberlane.books.state;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How much of a campaign's bid money gets a slow win, whatever the delays are. A period is judged once it is older
 * than the latest delays. While the oldest bids go on winning those delays grow, so none is judged yet. The later
 * periods are expected to win the same share, or everything until one has been judged. The periods of a burst
 * are judged as soon as it is over, unless it shows a {@link SlowHabit}.
 *
 * <p>Like {@link WinTimes}, it only advises the pacer. Amounts are what the bids reserved, and times are ledger times.
 */
public final class SlowWins {
    /** The averages are of about so many wins, and the share is also of so many periods. */
    private static final double WINS_REMEMBERED = 64;

    private static final double PERIODS_REMEMBERED = 12;

    /** So many slow wins must have been judged before they end a silence. */
    private static final double TELLING_WINS = 6;

    /** The measure starts again once this share of the wins, and more than one, came later than expected. */
    private static final double MOST_UNEXPECTED = 0.125;

    private static final double STRAY_WINS = 1.5;

    private static final long NEVER = Long.MAX_VALUE;

    /** The bids of one period that have had a slow win, or another notice. */
    private static final class Told {
        double wonNanoUsd;

        /** The prompt wins among the others. */
        double promptNanoUsd;

        double otherNanoUsd;
    }

    private final NavigableMap<Long, Told> toldByPeriod = new TreeMap<>();
    private final NoticeDelays delays = new NoticeDelays();
    private final SlowHabit habit = new SlowHabit();

    private long count;
    private long latestMillis;
    private double latestNanoUsd;

    // Fading counts, of prompt wins too.
    private double recentWins;
    private double unexpectedWins;
    private double winsSinceJudging;

    private long firstJudgedPeriod = NEVER;
    private long firstAwaitedPeriod = NEVER;

    // Fading sums of the judged periods.
    private double judgedWonNanoUsd;
    private double judgedPromptNanoUsd;
    private double judgedNanoUsd;

    // Sums of the awaited ones.
    private double earlyWonNanoUsd;
    private double earlyPromptNanoUsd;
    private double earlyOtherNanoUsd;

    /** Of this day and earlier ones. */
    public long count() {
        return count;
    }

    /** Without those of bursts that are over and showed no habit. */
    public long habitualCount() {
        return habit.wins();
    }

    /** The share of its bid money that gets a slow win, or zero if those are rare or have stopped. */
    public double share(Timeline timeline) {
        return isMeasuring(timeline) ? shareOfJudged(judgedWonNanoUsd) : 0;
    }

    /** The open bids' money that should still get a slow win. */
    public double awaitedNanoUsd(CampaignBook book, Timeline timeline) {
        if (!isMeasuring(timeline)) {
            return 0;
        }
        double open = openSince(book, firstAwaitedPeriod);
        double bid = open + earlyWonNanoUsd + earlyOtherNanoUsd;
        // Where notices have become prompt again, those wins are not still to come.
        double expected = Math.min(
                shareOfJudged(judgedWonNanoUsd) * bid,
                shareOfJudged(judgedWonNanoUsd + judgedPromptNanoUsd) * bid - earlyPromptNanoUsd);
        return Math.max(0, Math.min(open, expected - earlyWonNanoUsd));
    }

    long meanMillis() {
        return delays.meanMillis();
    }

    /** Whether enough slow wins have been judged to say how many bids get one. */
    boolean isKnown() {
        return judgedWonNanoUsd > TELLING_WINS * latestNanoUsd;
    }

    /** Call it first for every win, slow or prompt. */
    void countWin() {
        recentWins = (1 - 1 / WINS_REMEMBERED) * recentWins + 1;
        unexpectedWins *= 1 - 1 / WINS_REMEMBERED;
        winsSinceJudging++;
    }

    void notePromptWin(long stampMillis, long reservedNanoUsd, Timeline timeline) {
        habit.notePromptWin(timeline.ledgerMillis());
        noteOther(stampMillis, reservedNanoUsd, false, timeline);
        if (isMeasuring(timeline)) {
            long period = Timeline.periodOf(stampMillis);
            told(period, timeline).promptNanoUsd += (double) reservedNanoUsd;
            earlyPromptNanoUsd += period >= firstAwaitedPeriod ? (double) reservedNanoUsd : 0;
        }
    }

    /** Takes a final loss or a prompt win. Where notices are prompt, nothing is stored. */
    void noteOther(long stampMillis, long reservedNanoUsd, boolean isSlow, Timeline timeline) {
        if (!isSlow && !isMeasuring(timeline)) {
            return;
        }
        long period = Timeline.periodOf(stampMillis);
        told(period, timeline).otherNanoUsd += (double) reservedNanoUsd;
        earlyOtherNanoUsd += period >= firstAwaitedPeriod ? (double) reservedNanoUsd : 0;
    }

    void noteWin(long stampMillis, long reservedNanoUsd, Timeline timeline) {
        if (!isMeasuring(timeline)) {
            firstJudgedPeriod = NEVER;
            firstAwaitedPeriod = NEVER;
        }
        count++;
        delays.note(
                (double) (timeline.ledgerMillis() - stampMillis), (double) (timeline.ledgerMillis() - latestMillis));
        latestMillis = timeline.ledgerMillis();
        habit.noteSlowWin(stampMillis, latestMillis);
        latestNanoUsd = (double) reservedNanoUsd;
        long period = Timeline.periodOf(stampMillis);
        told(period, timeline).wonNanoUsd += latestNanoUsd;
        if (period >= firstAwaitedPeriod) {
            earlyWonNanoUsd += latestNanoUsd;
        } else if (++unexpectedWins > Math.max(STRAY_WINS, MOST_UNEXPECTED * recentWins)) {
            startAt(period);
        } else if (period >= firstJudgedPeriod) {
            judgedWonNanoUsd += latestNanoUsd;
        }
    }

    /**
     * Judges the periods that are old enough by now, if any. Their bids that are still open are taken as lost.
     *
     * @param atWin whether a win has just come, or only time has passed
     */
    boolean judge(CampaignBook book, Timeline timeline, boolean atWin) {
        if (!isMeasuring(timeline)) {
            return false;
        }
        long ageMillis = Math.min(delays.settledMillis(), timeline.settings().winWindowMillis());
        long until = Timeline.periodOf(timeline.ledgerMillis() - ageMillis);
        if (habit.takeExcusedBurst(timeline.ledgerMillis())) {
            unexpectedWins = 0;
            until = Math.max(until, Timeline.periodOf(habit.newestStampMillis()) + 1);
        } else if (!atWin && !habit.isPrompt(timeline.ledgerMillis())) {
            // A wait may be only the gap between two batches.
            return false;
        }
        if (until <= firstAwaitedPeriod) {
            return false;
        }
        double left = Math.max(
                Math.pow(1 - 1 / PERIODS_REMEMBERED, (double) (until - firstAwaitedPeriod)),
                Math.exp(-winsSinceJudging / WINS_REMEMBERED));
        long from = Math.clamp(oldestOpenPeriod(timeline), firstAwaitedPeriod, until);
        judgedWonNanoUsd *= left;
        judgedPromptNanoUsd *= left;
        judgedNanoUsd = left * judgedNanoUsd + openSince(book, from) - openSince(book, until);
        for (Told told : toldByPeriod.subMap(from, until).values()) {
            judgedWonNanoUsd += told.wonNanoUsd;
            judgedPromptNanoUsd += told.promptNanoUsd;
            judgedNanoUsd += told.wonNanoUsd + told.otherNanoUsd;
        }
        winsSinceJudging = 0;
        awaitFrom(until);
        return true;
    }

    private double shareOfJudged(double nanoUsd) {
        // Two more bids count as won, so a few lost ones prove little.
        double doubt = 2 * latestNanoUsd + 1;
        return Math.min(1, (nanoUsd + doubt) / (Math.max(0, judgedNanoUsd) + doubt));
    }

    private boolean isMeasuring(Timeline timeline) {
        return firstAwaitedPeriod != NEVER
                && timeline.ledgerMillis() - latestMillis
                        < 2 * timeline.settings().winWindowMillis();
    }

    private void startAt(long period) {
        unexpectedWins = 0;
        judgedWonNanoUsd = 0;
        judgedPromptNanoUsd = 0;
        judgedNanoUsd = 0;
        firstJudgedPeriod = period;
        awaitFrom(period);
    }

    private void awaitFrom(long period) {
        firstAwaitedPeriod = period;
        earlyWonNanoUsd = 0;
        earlyPromptNanoUsd = 0;
        earlyOtherNanoUsd = 0;
        for (Told told : toldByPeriod.tailMap(period).values()) {
            earlyWonNanoUsd += told.wonNanoUsd;
            earlyPromptNanoUsd += told.promptNanoUsd;
            earlyOtherNanoUsd += told.otherNanoUsd;
        }
    }

    private Told told(long period, Timeline timeline) {
        Told told = toldByPeriod.get(period);
        if (told == null) {
            toldByPeriod.headMap(oldestOpenPeriod(timeline)).clear();
            told = new Told();
            toldByPeriod.put(period, told);
        }
        return told;
    }

    /** The open bids of earlier ones may have lapsed. */
    private static long oldestOpenPeriod(Timeline timeline) {
        return Timeline.periodOf(
                timeline.ledgerMillis() - timeline.settings().winWindowMillis() - Timeline.GRACE_MILLIS);
    }

    private static double openSince(CampaignBook book, long period) {
        return (double) book.unresolvedSinceNanoUsd(period * Timeline.PERIOD_MILLIS);
    }
}
