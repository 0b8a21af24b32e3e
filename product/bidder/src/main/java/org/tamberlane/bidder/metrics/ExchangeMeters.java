package org.tamberlane.bidder.metrics;

import java.util.concurrent.atomic.AtomicLongArray;
import org.tamberlane.auction.NoBidReason;

/** One thread's counts for one exchange. Only that thread writes them, so threads share no memory until a scrape. */
public final class ExchangeMeters {
    static final long[] LATENCY_BOUNDS_MICROS = {
        250, 500, 1_000, 2_500, 5_000, 10_000, 15_000, 25_000, 50_000, 80_000, 150_000, 1_000_000, Long.MAX_VALUE
    };

    /** How a request was answered. */
    enum Outcome {
        BID,
        NO_BID,
        MALFORMED,
        UNAUTHORIZED
    }

    final String exchange;
    final AtomicLongArray byOutcome = new AtomicLongArray(Outcome.values().length);
    final AtomicLongArray byNoBidReason = new AtomicLongArray(NoBidReason.values().length);
    final AtomicLongArray byDecline = new AtomicLongArray(Decline.values().length);
    final AtomicLongArray bids = new AtomicLongArray(1);
    final AtomicLongArray byLatency = new AtomicLongArray(LATENCY_BOUNDS_MICROS.length);
    final AtomicLongArray latencyMicros = new AtomicLongArray(1);

    ExchangeMeters(String exchange) {
        this.exchange = exchange;
    }

    public void countBids(int count) {
        add(byOutcome, Outcome.BID.ordinal(), 1);
        add(bids, 0, count);
    }

    public void countNoBid(NoBidReason reason) {
        add(byOutcome, Outcome.NO_BID.ordinal(), 1);
        add(byNoBidReason, reason.ordinal(), 1);
    }

    public void countNoBid(Decline reason) {
        add(byOutcome, Outcome.NO_BID.ordinal(), 1);
        add(byDecline, reason.ordinal(), 1);
    }

    public void countMalformed() {
        add(byOutcome, Outcome.MALFORMED.ordinal(), 1);
    }

    public void countUnauthorized() {
        add(byOutcome, Outcome.UNAUTHORIZED.ordinal(), 1);
    }

    public void observe(long arrivalNanos, long answeredNanos) {
        long micros = (answeredNanos - arrivalNanos) / 1_000;
        int bucket = 0;
        while (micros > LATENCY_BOUNDS_MICROS[bucket]) {
            bucket++;
        }
        add(byLatency, bucket, 1);
        add(latencyMicros, 0, micros);
    }

    private static void add(AtomicLongArray counts, int index, long amount) {
        counts.setOpaque(index, counts.getPlain(index) + amount);
    }
}
