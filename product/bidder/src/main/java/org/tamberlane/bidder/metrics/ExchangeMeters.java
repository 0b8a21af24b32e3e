package org.tamberlane.bidder.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.auction.NoBidReason;

/** One exchange's counters in one thread, looked up ahead of its requests. */
public final class ExchangeMeters {
    private static final double LATEST_WEIGHT = 1.0 / 1024;

    private final CounterDataPoint answeredWithBids;
    private final CounterDataPoint answeredNoBid;
    private final CounterDataPoint malformed;
    private final CounterDataPoint unauthorized;
    private final CounterDataPoint bids;
    private final List<CounterDataPoint> winsInWindow;
    private final List<CounterDataPoint> lateWins;
    private final List<CounterDataPoint> byNoBidReason;
    private final List<CounterDataPoint> byDecline;
    private final LatencyHistogram latency;
    private double bidShare;

    ExchangeMeters(Meters all, String exchange) {
        answeredWithBids = all.requests.labelValues(exchange, "bid");
        answeredNoBid = all.requests.labelValues(exchange, "no_bid");
        malformed = all.requests.labelValues(exchange, "malformed");
        unauthorized = all.requests.labelValues(exchange, "unauthorized");
        bids = all.bids.labelValues(exchange);
        winsInWindow = wins(all, exchange, "in_window");
        lateWins = wins(all, exchange, "late");
        byNoBidReason = noBids(all, exchange, NoBidReason.values());
        byDecline = noBids(all, exchange, Decline.values());
        latency = all.latency;
    }

    private static List<CounterDataPoint> noBids(Meters all, String exchange, Enum<?>[] reasons) {
        return Stream.of(reasons)
                .map(reason -> all.noBids.labelValues(exchange, Meters.label(reason)))
                .toList();
    }

    private static List<CounterDataPoint> wins(Meters all, String exchange, String timing) {
        return List.of(
                all.wins.labelValues(exchange, timing, "stated"), all.wins.labelValues(exchange, timing, "missing"));
    }

    public void countWin(boolean late, boolean unpriced) {
        (late ? lateWins : winsInWindow).get(unpriced ? 1 : 0).inc();
    }

    public void countBids(int count) {
        answeredWithBids.inc();
        bids.inc(count);
        bidShare += LATEST_WEIGHT * (1 - bidShare);
    }

    public void countNoBid(NoBidReason reason) {
        answeredNoBid.inc();
        byNoBidReason.get(reason.ordinal()).inc();
        countMiss();
    }

    public void countNoBid(Decline reason) {
        answeredNoBid.inc();
        byDecline.get(reason.ordinal()).inc();
        if (reason != Decline.OVERLOAD) {
            countMiss();
        }
    }

    /** The share stops short of the tiniest doubles, which are slow. */
    private void countMiss() {
        bidShare = Math.max(Float.MIN_NORMAL, bidShare * (1 - LATEST_WEIGHT));
    }

    /** Of about the last thousand requests that this thread did not shed. */
    public double bidShare() {
        return bidShare;
    }

    public void countMalformed() {
        malformed.inc();
    }

    public void countUnauthorized() {
        unauthorized.inc();
    }

    public void observe(long arrivalNanos, long answeredNanos) {
        latency.observe(answeredNanos - arrivalNanos);
    }
}
