package org.tamberlane.escrow.broker;

import org.tamberlane.escrow.Terms;

/**
 * How much a broker may do between two ticks of the work that can wait: loading new bidders, and sending standing money.
 * Every permit waits for the turn that it arrives in, so the ration follows the measured length of the turns. It counts
 * items, such as a grant or a listing, which take about 0.1 µs each once the code is compiled.
 */
final class BulkWork {
    /** An item takes about as long as sending so many bytes. */
    static final int BYTES_PER_ITEM = 64;

    private static final long LONGEST_TURN_NANOS = 60 * Terms.NANOS_PER_MILLI;
    private static final long LEAST_ITEMS = 10_000;
    private static final long MOST_ITEMS = 500_000;

    private long ration = LEAST_ITEMS;
    private long done;
    private long tickedNanos;

    BulkWork(long nowNanos) {
        tickedNanos = nowNanos;
    }

    /** Whether another piece may start, however large it turns out to be. */
    boolean hasRoom() {
        return done < ration;
    }

    void count(long items) {
        done += items;
    }

    void tick(long nowNanos) {
        long turnNanos = nowNanos - tickedNanos;
        if (turnNanos > LONGEST_TURN_NANOS) {
            ration = Math.max(LEAST_ITEMS, ration * LONGEST_TURN_NANOS / turnNanos);
        } else if (!hasRoom()) {
            ration = Math.min(MOST_ITEMS, ration + ration / 2);
        }
        tickedNanos = nowNanos;
        done = 0;
    }
}
