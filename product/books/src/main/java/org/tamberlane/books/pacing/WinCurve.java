package org.tamberlane.books.pacing;

import java.util.Arrays;
import java.util.List;

/**
 * The share of a campaign's bid money that wins at each step of age. Its own results decide where it has enough bids of
 * that age, and its exchanges' delays elsewhere. Amounts are what the bids reserved.
 */
final class WinCurve {
    /** The exchanges' delays count for as much as so many of the campaign's own wins. */
    private static final double EXCHANGE_WINS = 8;

    /** An exchange with less of a campaign's bids than this does not set its timing. */
    private static final double LEAST_MIX = 0.02;

    /** All the steps before each one. */
    final double[] upToStep;

    /** The bids that would have had their wins by now on its slowest exchange. Zero if any is not known. */
    double overdue;

    // The most among the exchanges that it bids on.
    double meanMillis;
    double meanWaitMillis;
    boolean isKnown = true;

    /**
     * @param reached the bids that have passed each step
     * @param win what a winning bid reserves
     */
    WinCurve(
            Hold hold,
            List<ExchangeDelays> exchanges,
            double[] bidByExchange,
            double[] wonByExchange,
            double[] wonByStep,
            double[] reached,
            double win) {
        double[] expected = byExchanges(exchanges, bidByExchange, wonByExchange, reached, win);
        double own = 0;
        int oldest = 0;
        for (int step = 0; step < hold.steps(); step++) {
            own += wonByStep[step] / (reached[step] + 2 * win);
            oldest = reached[step] > 0 ? step : oldest;
        }
        double weight = EXCHANGE_WINS * win / Math.min(1, Math.max(sum(expected), own));
        upToStep = new double[hold.steps() + 1];
        for (int step = 0; step < hold.steps(); step++) {
            upToStep[step + 1] =
                    upToStep[step] + (wonByStep[step] + weight * expected[step]) / (reached[step] + weight);
        }
        // A campaign may be slower than its exchanges. Then its oldest bids win far more than those say, and not by a
        // stray.
        double excess =
                (wonByStep[oldest] - win - 2 * expected[oldest] * reached[oldest]) / (reached[oldest] + 2 * win);
        upToStep[hold.steps()] += Math.clamp(hold.beyond(oldest, excess), 0, Math.max(0, 1 - share()));
    }

    double share() {
        return upToStep[upToStep.length - 1];
    }

    /** Reads sums such as {@link #upToStep} at a fraction of a step. */
    static double at(double[] upToStep, double step) {
        int whole = (int) step;
        return upToStep[whole] + (step - whole) * (upToStep[whole + 1] - upToStep[whole]);
    }

    static double sum(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return sum;
    }

    /**
     * The share by step if its wins on each exchange took as long as all of that exchange's. It is taken to have had one
     * more win, which is divided among the exchanges as its bids are, so that a slow one counts before its first win.
     * Before {@link org.tamberlane.escrow.wire.Format#EXCHANGE_MARKS}, the shard's wins stand in for its bids.
     */
    private double[] byExchanges(
            List<ExchangeDelays> exchanges,
            double[] bidByExchange,
            double[] wonByExchange,
            double[] reached,
            double win) {
        double[] shares = new double[reached.length];
        double[] mix = Arrays.copyOf(bidByExchange, exchanges.size());
        boolean hasMarks = sum(mix) >= win / 2;
        if (!hasMarks) {
            Arrays.setAll(mix, i -> exchanges.get(i).wins());
        }
        double allMix = sum(mix);
        if (allMix < 1e-9) {
            shares[shares.length - 1] = win / (reached[shares.length - 1] + win);
            return shares;
        }
        double[] won = Arrays.copyOf(wonByExchange, exchanges.size());
        double allWon = sum(won) + win;
        double[] heard = new double[won.length];
        double allHeard = 0;
        overdue = reached[0];
        for (int i = 0; i < won.length; i++) {
            ExchangeDelays exchange = exchanges.get(i);
            for (int step = 0; step < shares.length; step++) {
                heard[i] += exchange.share(step) * reached[step];
            }
            won[i] += win * mix[i] / allMix;
            double part = hasMarks ? mix[i] / allMix : won[i] / allWon;
            allHeard += part * heard[i];
            if (part > LEAST_MIX) {
                meanMillis = Math.max(meanMillis, exchange.meanMillis());
                meanWaitMillis = Math.max(meanWaitMillis, exchange.meanWaitMillis());
                isKnown &= exchange.isKnown();
                overdue = Math.min(overdue, exchange.isKnown() ? heard[i] : 0);
            }
        }
        double bidPerWin = win * Math.max(1, (allHeard + win) / allWon);
        for (int i = 0; i < won.length; i++) {
            for (int step = 0; step < shares.length; step++) {
                shares[step] += exchanges.get(i).share(step) * won[i] / (heard[i] + bidPerWin);
            }
        }
        return shares;
    }
}
