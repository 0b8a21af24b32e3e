package org.tamberlane.bidder.route;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.tamberlane.bidder.settings.Exchange;

/**
 * Decides which of one thread's bid requests get a no-bid unread, to work off a queue. All that is known of a request by
 * then is its age and its exchange, so it is judged by how often that exchange's requests bring a bid.
 */
final class Shedding {
    /** The age at which a lasting queue is shed. An age includes the turn before, so answers take about half of it. */
    private static final long LASTING_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final double LATEST_REQUEST_WEIGHT = 1.0 / 256;
    /** So that an exchange which is mostly shed can still show that it has become better. */
    private static final int REQUESTS_PER_SAMPLE = 64;

    private final Map<String, ExchangeShedding> byExchange = new HashMap<>();
    /** The best share of bids among the exchanges that are sending. */
    private double bestShare;

    ExchangeShedding of(Exchange exchange) {
        return byExchange.computeIfAbsent(exchange.name(), _ -> new ExchangeShedding());
    }

    final class ExchangeShedding {
        private double bidShare;
        private int requests;

        boolean sheds(Exchange exchange, long backlogNanos, boolean overloaded) {
            // A queue that is passing costs only the requests that are probably too old for a bid anyway.
            long limitNanos = exchange.biddingTimeNanos(exchange.auction().defaultTmaxMillis());
            if (overloaded) {
                boolean favoured = bidShare >= bestShare || ++requests % REQUESTS_PER_SAMPLE == 0;
                double worth = favoured ? 1 : bidShare / bestShare;
                limitNanos = Math.min(limitNanos, (long) (LASTING_QUEUE_NANOS * (1 + worth) / 2));
            }
            return backlogNanos > limitNanos;
        }

        /** Counts a request that was served in full. */
        void count(boolean hasBid) {
            bidShare += LATEST_REQUEST_WEIGHT * ((hasBid ? 1 : 0) - bidShare);
            bestShare = Math.max(bidShare, bestShare * (1 - LATEST_REQUEST_WEIGHT / 4));
        }
    }
}
