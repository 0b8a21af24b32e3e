package org.tamberlane.books.pacing;

/**
 * The time in which a bid can get a win, cut into steps of age. The first is a second long and each is a tenth longer
 * than the last, so five minutes take 37 steps and six hours 81.
 */
record Hold(long millis, int steps) {
    private static final double SCALE_MILLIS = 10_000;
    private static final double LOG_GROWTH = Math.log(1.1);

    /** Evidence fades over this many holds, since notices may come in batches that are a whole hold apart. */
    private static final double HOLDS_REMEMBERED = 4;

    /** Wins that are still coming at the oldest age seen are expected to go on for this many times as long. */
    private static final double GOES_ON_FOR = 8;

    Hold(long millis) {
        this(millis, (int) (Math.log1p((double) millis / SCALE_MILLIS) / LOG_GROWTH) + 1);
    }

    /** The step that an age lies in, and as the fraction how far into it. No open bid has passed the last step. */
    double stepAt(double ageMillis) {
        return Math.min(Math.log1p(Math.max(0, ageMillis) / SCALE_MILLIS) / LOG_GROWTH, steps - 1);
    }

    /** What is left of evidence after so long. */
    double fading(double afterMillis) {
        return Math.exp(-Math.max(0, afterMillis) / (HOLDS_REMEMBERED * (double) millis));
    }

    /** What the ages beyond a step may bring, if that is the oldest one seen and has brought so much. */
    double beyond(int step, double brought) {
        double seenMillis = millisAt(step + 1);
        double moreMillis = Math.clamp((double) millis - seenMillis, 0, GOES_ON_FOR * seenMillis);
        return brought * moreMillis / (seenMillis - millisAt(step));
    }

    private static double millisAt(int step) {
        return SCALE_MILLIS * Math.expm1(step * LOG_GROWTH);
    }
}
