package org.tamberlane.books.state;

/** How long a campaign's latest slow wins took. */
final class NoticeDelays {
    private static final double WINS_REMEMBERED = 64;
    private static final double GAPS_REMEMBERED = 16;

    /** So few delays say nothing of the others. */
    private static final double TOO_FEW = 3;

    /** Where wins are sparse, the oldest bids seem to have stopped winning by chance. So wait for this many more. */
    private static final double GAPS_WAITED = 2;

    private double count;
    private double meanMillis;
    private double longestMillis;

    /** The mean time from one win to the next. */
    private double gapMillis;

    void note(double delayMillis, double sinceLastMillis) {
        // What strays said before a jump is no guide.
        count = delayMillis > 2 * longestMillis ? 1 : Math.min(count + 1, WINS_REMEMBERED);
        meanMillis += (delayMillis - meanMillis) / count;
        longestMillis = Math.max(delayMillis, longestMillis - (longestMillis - meanMillis) / WINS_REMEMBERED);
        gapMillis = count == 1 ? 0 : gapMillis + (sinceLastMillis - gapMillis) / Math.min(count - 1, GAPS_REMEMBERED);
    }

    long meanMillis() {
        return (long) meanMillis;
    }

    /** Bids of this age have had their wins. It stays above the age of the oldest ones for as long as they win. */
    long settledMillis() {
        double waitMillis = count > TOO_FEW ? Math.min(longestMillis, GAPS_WAITED * gapMillis) : longestMillis;
        return (long) (longestMillis + (longestMillis - meanMillis) / 2 + waitMillis);
    }
}
