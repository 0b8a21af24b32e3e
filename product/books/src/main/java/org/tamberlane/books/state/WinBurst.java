package org.tamberlane.books.state;

/**
 * The latest slow wins that came close together. If they then stop at once, they were held back on their way, as in a
 * spool or for a batch. Times are ledger times.
 */
final class WinBurst {
    private static final long LONGEST_GAP_MILLIS = 2_000;

    /** Fewer wins come together by chance. */
    private static final int FEWEST_WINS = 6;

    /** A pause of so many usual gaps does not. */
    private static final double GAPS_WAITED = 8;

    private static final double GAPS_REMEMBERED = 16;

    private long wins;
    private long latestMillis;
    private double gapMillis;
    private long newestStampMillis;

    /** Says whether the win may be the first of a new burst. */
    boolean note(long stampMillis, long nowMillis) {
        wins = wins < FEWEST_WINS && nowMillis - latestMillis > LONGEST_GAP_MILLIS ? 1 : wins + 1;
        if (wins == 1) {
            gapMillis = 0;
            newestStampMillis = stampMillis;
        } else {
            double gaps = Math.min((double) (wins - 1), GAPS_REMEMBERED);
            gapMillis += ((double) (nowMillis - latestMillis) - gapMillis) / gaps;
            newestStampMillis = Math.max(newestStampMillis, stampMillis);
        }
        latestMillis = nowMillis;
        return wins == 1;
    }

    /** Says once how many wins a burst that is over had, and otherwise zero. */
    long takeIfOver(long nowMillis) {
        if (wins < FEWEST_WINS || (double) (nowMillis - latestMillis) <= LONGEST_GAP_MILLIS + GAPS_WAITED * gapMillis) {
            return 0;
        }
        long taken = wins;
        wins = 0;
        return taken;
    }

    long newestStampMillis() {
        return newestStampMillis;
    }
}
