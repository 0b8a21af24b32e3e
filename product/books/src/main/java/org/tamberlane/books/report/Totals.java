package org.tamberlane.books.report;

/**
 * The sum of some wins, in nano-dollars. What they cost is {@code chargedNanos + writtenOffNanos()}.
 *
 * @param aboveBidNanos written off because the price was above the bid
 * @param afterLossNanos written off because the win followed a final loss, and free money did not cover it
 * @param afterWindowNanos written off because the win came after its window, and free money did not cover it
 * @param lateWins those among {@code wins} that followed a final loss or came after their window, charged or not
 */
public record Totals(
        long chargedNanos, long aboveBidNanos, long afterLossNanos, long afterWindowNanos, long wins, long lateWins) {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0, 0);

    public long writtenOffNanos() {
        return add(aboveBidNanos, add(afterLossNanos, afterWindowNanos));
    }

    public Totals plus(Totals other) {
        return new Totals(
                add(chargedNanos, other.chargedNanos),
                add(aboveBidNanos, other.aboveBidNanos),
                add(afterLossNanos, other.afterLossNanos),
                add(afterWindowNanos, other.afterWindowNanos),
                wins + other.wins,
                lateWins + other.lateWins);
    }

    /** An exchange may name any price, so write-offs stop at the largest amount instead of overflowing. */
    private static long add(long nanos, long moreNanos) {
        return nanos + Math.min(moreNanos, Long.MAX_VALUE - nanos);
    }
}
