package org.tamberlane.auction.text;

/**
 * Bounds the work of reading one request, however its lists and fields repeat. A unit is about what one short value
 * costs, and a usual request takes a few hundred besides its site's. Reused by one thread.
 */
public final class Effort {
    /** Ends the reading. It is an expected outcome, so it has no stack trace. */
    public static final class Exhausted extends RuntimeException {
        private Exhausted() {
            super(null, null, false, false);
        }
    }

    private long left;

    public void allow(long units) {
        left = units;
    }

    public void spend(long units) {
        left -= units;
        if (left < 0) {
            throw new Exhausted();
        }
    }

    /** For a name that is about to be parsed as an address or a category. An international one costs far more. */
    public void spendOnParsing(Text name, int mostBytes) {
        int length = Math.min(name.length(), mostBytes);
        long highBits = 0;
        long percents = 0;
        for (int at = 0; at < length; at += Long.BYTES) {
            long word = name.word(at);
            highBits |= word & Words.HIGH_BITS;
            percents |= Words.firstOf(word, '%');
        }
        spend(highBits != 0 ? 12L * length + ofSortingMarks(length) : percents != 0 ? 8L * length : 2L * length);
    }

    /** For a name whose letters and marks are about to be composed. */
    public void spendOnComposing(int bytes) {
        spend(2L * bytes + ofSortingMarks(bytes));
    }

    /** Normalising a run of combining marks takes quadratic time. */
    private static long ofSortingMarks(int bytes) {
        return (long) bytes * bytes / 256;
    }
}
