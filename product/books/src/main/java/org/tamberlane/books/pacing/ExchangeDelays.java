package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PacerCommand.NoteDelays;

/**
 * How long one exchange's wins take, over all campaigns. Those that have come so far are the quicker ones, so each step
 * of age is measured only on the bids that have passed it, against those bids' earlier wins. That is the insurers'
 * chain ladder, which needs no count of bids and assumes no shape.
 */
final class ExchangeDelays {
    private static final int ROWS_PER_HOLD = 160;

    /** Slow wins that come this close together are one batch. */
    private static final long BATCH_MILLIS = 3_000;

    /** The oldest age counts as seen once bids with so many wins have passed it, so that a stray says little. */
    private static final double TELLING_WINS = 20;

    private static final double MILLION = 1e6;

    private final Hold hold;
    private final long rowMillis;

    /** For each stretch of open stamps, its wins by step. */
    private final Long2ObjectOpenHashMap<double[]> rows = new Long2ObjectOpenHashMap<>();

    // These fade.
    private final double[] closed;
    private double wins;
    private double delayMillis;
    private double waitMillis;

    private long lastSlowMillis;
    private long batchMillis;
    private long gapMillis;
    private long oldestStampMillis = Long.MAX_VALUE;
    private long measuredMillis;
    private final double[] shares;

    /** What the books had on the exchange, which stands until its wins have been watched here for a whole hold. */
    private @Nullable NoteDelays noted;

    ExchangeDelays(Hold hold, @Nullable NoteDelays noted) {
        this.noted = noted;
        this.hold = hold;
        rowMillis = Math.ceilDiv(hold.millis(), ROWS_PER_HOLD);
        closed = new double[hold.steps()];
        shares = new double[hold.steps()];
        shares[hold.steps() - 1] = 1;
        if (noted != null) {
            Arrays.setAll(shares, step -> noted.millionthsByStep().get(step) / MILLION);
        }
    }

    /** Empty unless this replica has watched it for a whole hold, and has seen a win of late. */
    Optional<NoteDelays> toNote(int exchangeMark) {
        return isWatched() && wins >= 1
                ? Optional.of(new NoteDelays(
                        exchangeMark,
                        hold.millis(),
                        Math.round(meanMillis()),
                        Math.round(meanWaitMillis()),
                        Arrays.stream(shares)
                                .mapToObj(share -> Math.max(0, (int) Math.round(share * MILLION)))
                                .toList()))
                : Optional.empty();
    }

    void won(long stampMillis, long nowMillis) {
        long delay = nowMillis - stampMillis;
        oldestStampMillis = Math.min(oldestStampMillis, stampMillis);
        double[] row = rows.computeIfAbsent(stampMillis / rowMillis, _ -> new double[hold.steps()]);
        row[(int) hold.stepAt((double) delay)]++;
        wins++;
        delayMillis += (double) Math.max(0, delay);
        if (delay > AwaitedWins.YOUNG_MILLIS) {
            if (nowMillis - batchMillis > BATCH_MILLIS) {
                batchMillis = nowMillis;
                gapMillis = lastSlowMillis == 0 ? 0 : nowMillis - lastSlowMillis;
            }
            lastSlowMillis = nowMillis;
            waitMillis += (double) Math.min(delay, gapMillis);
        }
    }

    /** Of late. */
    double wins() {
        return wins;
    }

    double meanMillis() {
        return noted != null ? (double) noted.meanMillis() : wins == 0 ? 0 : delayMillis / wins;
    }

    /** The part of that in which they only waited for a batch. */
    double meanWaitMillis() {
        return noted != null ? (double) noted.meanWaitMillis() : wins == 0 ? 0 : waitMillis / wins;
    }

    /** Whether wins could have been seen at every age. */
    boolean isKnown() {
        return noted != null || isWatched();
    }

    private boolean isWatched() {
        return measuredMillis - oldestStampMillis >= hold.millis();
    }

    /** The share of its wins that comes in a step. The last one has what is guessed for the ages not yet seen. */
    double share(int step) {
        return shares[step];
    }

    void measure(long nowMillis) {
        double fading = hold.fading((double) nowMillis - (double) Math.max(measuredMillis, oldestStampMillis));
        measuredMillis = nowMillis;
        wins *= fading;
        delayMillis *= fading;
        waitMillis *= fading;
        Arrays.setAll(closed, step -> closed[step] * fading);

        double[] inStep = new double[hold.steps()];
        double[] upToStep = new double[hold.steps()];
        for (long key : rows.keySet().toLongArray()) {
            long ageMillis = nowMillis - (key + 1) * rowMillis;
            if (ageMillis > hold.millis()) {
                double[] row = rows.remove(key);
                Arrays.setAll(closed, step -> closed[step] + row[step]);
            } else {
                count(rows.get(key), (int) hold.stepAt((double) ageMillis), inStep, upToStep);
            }
        }
        noted = isWatched() ? null : noted;
        if (noted != null) {
            return;
        }
        count(closed, hold.steps(), inStep, upToStep);

        int oldest = hold.steps() - 1;
        double fewest = isKnown() ? 0 : Math.min(TELLING_WINS, wins / 4);
        while (oldest >= 0 && upToStep[oldest] <= fewest) {
            oldest--;
        }
        if (oldest >= 0) {
            double beyond = isKnown() ? 0 : hold.beyond(oldest, inStep[oldest] / upToStep[oldest]);
            double left = 1 / (1 + beyond);
            Arrays.fill(shares, 0);
            shares[hold.steps() - 1] = 1 - left;
            for (int step = oldest; step >= 0 && upToStep[step] > 0; step--) {
                double share = left * inStep[step] / upToStep[step];
                shares[step] += share;
                left -= share;
            }
        }
    }

    private static void count(double[] row, int passedSteps, double[] inStep, double[] upToStep) {
        double sum = 0;
        for (int step = 0; step < passedSteps; step++) {
            sum += row[step];
            inStep[step] += row[step];
            upToStep[step] += sum;
        }
    }
}
