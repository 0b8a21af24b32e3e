package org.tamberlane.escrow.wallet;

import java.util.SplittableRandom;
import org.tamberlane.escrow.Terms;

/**
 * How long a broker must be in trouble before its bidder leaves. That is no time at all while answers have been prompt.
 * Late ones that did come show brokers that are slow, and every move would make two of them slower.
 */
final class Wariness {
    /** A trip to another region, and a turn at each end. */
    private static final long PROMPT_NANOS = 250 * Terms.NANOS_PER_MILLI;

    private static final long MOST_LATE_NANOS = 750 * Terms.NANOS_PER_MILLI;
    private static final int TIMES_THE_LATENESS = 3;

    /** Lateness is forgotten over so many times its length, which lets the moves that were under way end first. */
    private static final int MEMORY = 20;

    /** From 0 to 1, and different at each bidder. */
    private final double lot;

    private long forgottenNanos;
    private long calmNanos;

    Wariness(long seed, long nowNanos) {
        lot = new SplittableRandom(seed).nextDouble();
        forgottenNanos = nowNanos;
        calmNanos = nowNanos;
    }

    void onAnswer(long waitedNanos, long nowNanos) {
        long lateNanos = Math.min(waitedNanos - PROMPT_NANOS, MOST_LATE_NANOS);
        forgottenNanos = nowNanos + Math.max(forgottenNanos - nowNanos, MEMORY * lateNanos);
        calmNanos = nowNanos + Math.max(calmNanos - nowNanos, (long) ((1 + lot) * MEMORY * lateNanos));
    }

    /** Whether to go back to a better broker. Bidders that were wary together must not all do so at once. */
    boolean isCalm(long nowNanos) {
        return nowNanos - calmNanos >= 0;
    }

    long nanos(long nowNanos) {
        return TIMES_THE_LATENESS * Math.max(0, forgottenNanos - nowNanos) / MEMORY;
    }
}
