package org.tamberlane.books.pacing;

import static org.tamberlane.books.pacing.WinCurve.at;
import static org.tamberlane.books.pacing.WinCurve.sum;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.pacing.AwaitedWins.Basis;

/** What has become of one campaign's bids, and from that what will become of the open ones. */
final class CampaignResults {
    /** Too low a share starts a rush, and too high a one only a wait. So it is taken this many standard errors high. */
    private static final double ERRORS_HIGH = 2;

    /** For the same reason it takes this long to halve, and longer with batches, or with few and slow wins. */
    private static final double HALVING_MILLIS = 10_000;

    /** By chance, so many wins in a row are missing once in 20,000 times. */
    private static final double MISSING_WINS = 10;

    /** A win is not missed until it is a step and this much late, and later than its batch. */
    private static final double LATE_MILLIS = 2_000;

    /** The bids of one report may be this far apart. */
    private static final double REPORT_MILLIS = 16_000;

    private static final double TELLING_WINS = 4;

    /** The mean delay from which an exchange counts as slow. */
    private static final double SLOW_MILLIS = 15_000;

    /** An estimate is only added to for this long, or until the next ageing while the campaign makes few bids. */
    private static final long ESTIMATE_MILLIS = 1_000;

    private static final long AGEING_MILLIS = 5_000;
    private static final double FEW_BIDS = 4;

    private final Hold hold;
    private final Cohorts cohorts = new Cohorts();

    /** Older bids are no evidence: their first wins were not seen, or its results have changed since. */
    private long fromStampMillis;

    private boolean hasChanged;
    private long firstWinMillis;
    private long agedMillis;

    // Reserved money, which fades with the age of its bids.
    private final double[] wonByStep;
    private double[] wonByExchange = {};
    private double[] bidByExchange = {};
    private double closed;

    // Fading sums over all its wins.
    private double wins;
    private double reserved;
    private double owed;
    private double delayMillis;

    private @Nullable AwaitedWins latest;
    private long estimatedMillis;
    private double movedSinceEstimate;

    CampaignResults(Hold hold, long fromStampMillis) {
        this.hold = hold;
        this.fromStampMillis = fromStampMillis;
        wonByStep = new double[hold.steps()];
    }

    /** @param exchange the number of one that some of it was bid on, or -1 */
    void bid(int exchange, long stampMillis, long nanoUsd, long nowMillis) {
        age(nowMillis);
        if (exchange >= 0) {
            bidByExchange = plus(bidByExchange, exchange, (double) nanoUsd);
        }
        cohorts.add(stampMillis, Cohorts.BID, nanoUsd);
        follow((double) nanoUsd, latest == null ? 0 : latest.share());
    }

    void lost(long stampMillis, long reservedNanoUsd, long nowMillis) {
        age(nowMillis);
        cohorts.add(stampMillis, Cohorts.LOST, reservedNanoUsd);
        follow(-(double) reservedNanoUsd, 0);
    }

    void won(int exchange, long stampMillis, long reservedNanoUsd, long owedNanoUsd, long nowMillis) {
        age(nowMillis);
        cohorts.add(stampMillis, Cohorts.WON, reservedNanoUsd);
        follow(-(double) reservedNanoUsd, 1);
        wins++;
        reserved += (double) reservedNanoUsd;
        owed += (double) owedNanoUsd;
        delayMillis += (double) Math.max(0, nowMillis - stampMillis);
        if (stampMillis >= fromStampMillis) {
            firstWinMillis = firstWinMillis == 0 ? nowMillis : firstWinMillis;
            double faded = (double) reservedNanoUsd * hold.fading((double) (agedMillis - stampMillis));
            wonByStep[(int) hold.stepAt((double) (nowMillis - stampMillis))] += faded;
            wonByExchange = plus(wonByExchange, exchange, faded);
        }
    }

    double bidInLast(double millis, long nowMillis) {
        return cohorts.recentBids(millis, nowMillis);
    }

    double wonOfLast(double millis, long nowMillis) {
        return cohorts.recent(Cohorts.WON, millis, nowMillis);
    }

    double openOfLast(double millis, long nowMillis) {
        return cohorts.openOfLast(millis, nowMillis);
    }

    /** @param bid what one bid reserves */
    AwaitedWins awaited(List<ExchangeDelays> exchanges, double bid, long nowMillis) {
        long lastsMillis = movedSinceEstimate < FEW_BIDS * bid ? AGEING_MILLIS : ESTIMATE_MILLIS;
        if (latest == null || nowMillis - estimatedMillis >= lastsMillis) {
            age(nowMillis);
            // An impression may count as several.
            latest = estimate(exchanges, (reserved + bid) / (wins + 1), nowMillis);
            estimatedMillis = nowMillis;
            movedSinceEstimate = 0;
        }
        return latest;
    }

    private void follow(double open, double wonShare) {
        movedSinceEstimate += Math.abs(open);
        latest = latest == null ? null : latest.plus(open, wonShare * open);
    }

    private AwaitedWins estimate(List<ExchangeDelays> exchanges, double win, long nowMillis) {
        double[] steps = new double[cohorts.count()];
        Arrays.setAll(steps, i -> hold.stepAt(cohorts.ageMillis(i, nowMillis)));
        double[] reached = reachedByStep(steps);
        var curve = new WinCurve(hold, exchanges, bidByExchange, wonByExchange, wonByStep, reached, win);
        if (findChange(reached, win, nowMillis - (long) (LATE_MILLIS + 2 * curve.meanWaitMillis))) {
            return estimate(exchanges, win, nowMillis);
        }
        double won = sum(wonByStep);
        hasChanged &= won < TELLING_WINS * win;
        double meanMillis = Math.max(curve.meanMillis, delayMillis / Math.max(1, wins));
        Basis basis = basis(won / win, curve.isKnown || closed > 0, meanMillis);

        double high = 1 + ERRORS_HIGH / Math.sqrt(won / win + 1);
        double open = cohorts.openOfLast(Double.MAX_VALUE, nowMillis);
        double unheard = 0;
        double unreported = 0;
        for (int i = 0; i < steps.length; i++) {
            // A report has the newest stamp of its bids, so a notice may be for money that the next cohort has.
            double left = cohorts.open(i) - unreported;
            unreported = Math.max(0, -left);
            unheard += Math.clamp(
                    left, 0, Math.max(0, high * (curve.share() - at(curve.upToStep, steps[i])) * cohorts.bid(i)));
        }
        var awaited = new AwaitedWins(
                basis,
                Math.min(1, high * curve.share()),
                (owed + win) / (reserved + win),
                open,
                cohorts.openOfLast(AwaitedWins.YOUNG_MILLIS, nowMillis),
                Math.min(unheard, open),
                basis == Basis.NO_WIN ? curve.overdue : 0);
        if (basis == Basis.NO_WIN || basis == Basis.CHANGED) {
            return awaited.atLeast(Math.min(1, (won + win) / (closed + win)));
        }
        double halvingMillis =
                HALVING_MILLIS + 4 * curve.meanWaitMillis + 2 * meanMillis * TELLING_WINS / (won / win + TELLING_WINS);
        // A new leader has no earlier estimate. The first one took every bid as won.
        double before = latest == null
                ? 1
                : latest.share() * Math.max(0, 1 - latest.overdueNanoUsd() / (latest.openNanoUsd() + 1));
        long sinceMillis = nowMillis - (latest == null ? firstWinMillis : estimatedMillis);
        return awaited.atLeast(before * Math.pow(0.5, (double) sinceMillis / halvingMillis));
    }

    private Basis basis(double fadedWins, boolean isKnown, double meanMillis) {
        if (hasChanged) {
            return Basis.CHANGED;
        }
        if (fadedWins < 1 / TELLING_WINS) {
            return Basis.NO_WIN;
        }
        return isKnown ? Basis.KNOWN : meanMillis > SLOW_MILLIS ? Basis.NEW_AND_SLOW : Basis.NEW_AND_PROMPT;
    }

    /** The bid money that has passed each step, given the step that each cohort is at. */
    private double[] reachedByStep(double[] steps) {
        double[] reached = new double[hold.steps()];
        double[] passedAllBefore = new double[hold.steps()];
        for (int i = 0; i < steps.length; i++) {
            double faded = isEvidence(i) ? cohorts.bid(i) * hold.fading(cohorts.ageMillis(i, agedMillis)) : 0;
            reached[(int) steps[i]] += faded * (steps[i] % 1);
            passedAllBefore[(int) steps[i]] += faded;
        }
        double passed = closed;
        for (int step = hold.steps() - 1; step >= 0; step--) {
            reached[step] += passed;
            passed += passedAllBefore[step];
        }
        return reached;
    }

    /**
     * Starts afresh if, by a time, its newest bids lack nine tenths of the wins that its bids usually have at their age.
     * They may all be losing now, or all be winning with slow notices, and only time tells which.
     */
    private boolean findChange(double[] reached, double win, long byMillis) {
        double[] usual = new double[hold.steps() + 1];
        for (int step = 0; step < hold.steps(); step++) {
            usual[step + 1] = usual[step] + wonByStep[step] / (reached[step] + TELLING_WINS * win);
        }
        double expected = 0;
        double won = 0;
        int first = -1;
        for (int i = cohorts.count() - 1; i >= 0 && cohorts.fromMillis(i) > (double) fromStampMillis; i--) {
            double more = cohorts.bid(i) * at(usual, Math.max(0, hold.stepAt(cohorts.ageMillis(i, byMillis)) - 1));
            double surelyExpected = expected + (endsCrowd(i) ? 0 : more);
            expected += more;
            won += cohorts.won(i);
            if (surelyExpected > MISSING_WINS * (won + win) && (first < 0 || cohorts.won(i) == 0)) {
                first = i;
            } else if (first >= 0) {
                break;
            }
        }
        if (first >= 0) {
            fromStampMillis = (long) cohorts.fromMillis(first);
            hasChanged = true;
            Arrays.fill(wonByStep, 0);
            Arrays.fill(wonByExchange, 0);
            closed = 0;
        }
        return first >= 0;
    }

    /** A report has the newest stamp of its bids. So as a crowd ends, the wins of its last cohort are in those before. */
    private boolean endsCrowd(int cohort) {
        double from = cohorts.fromMillis(cohort);
        if (cohort == 0 || cohorts.won(cohort - 1) == 0 || from - cohorts.fromMillis(cohort - 1) > REPORT_MILLIS) {
            return false;
        }
        double later = 0;
        for (int i = cohort + 1; i < cohorts.count() && cohorts.fromMillis(i) - from <= REPORT_MILLIS / 2; i++) {
            later += cohorts.bid(i);
        }
        return later < cohorts.bid(cohort) / 4;
    }

    private static double[] plus(double[] byExchange, int exchange, double nanoUsd) {
        double[] sums = exchange < byExchange.length ? byExchange : Arrays.copyOf(byExchange, exchange + 1);
        sums[exchange] += nanoUsd;
        return sums;
    }

    private static void fade(double[] sums, double fading) {
        for (int i = 0; i < sums.length; i++) {
            sums[i] *= fading;
        }
    }

    private boolean isEvidence(int cohort) {
        return cohorts.fromMillis(cohort) >= (double) fromStampMillis;
    }

    private void age(long nowMillis) {
        if (nowMillis - agedMillis < AGEING_MILLIS) {
            return;
        }
        double fading = hold.fading((double) (nowMillis - agedMillis));
        agedMillis = nowMillis;
        fade(wonByStep, fading);
        fade(wonByExchange, fading);
        fade(bidByExchange, fading);
        closed *= fading;
        wins *= fading;
        reserved *= fading;
        owed *= fading;
        delayMillis *= fading;
        while (cohorts.count() > 0 && cohorts.ageMillis(0, nowMillis) > (double) hold.millis()) {
            closed += isEvidence(0) ? cohorts.bid(0) * hold.fading(cohorts.ageMillis(0, nowMillis)) : 0;
            cohorts.removeOldest();
        }
        cohorts.join(nowMillis, fromStampMillis);
    }
}
