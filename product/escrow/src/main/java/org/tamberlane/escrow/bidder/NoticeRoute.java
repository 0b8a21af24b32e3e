package org.tamberlane.escrow.bidder;

import java.util.List;
import java.util.function.Predicate;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.wallet.Wallet;

/**
 * Chooses the broker for one shard's notices. They follow the lease, whose wallet leaves a broker that fails. With none
 * in use, as in a drain, they stay with a broker while it gives receipts, and otherwise try each connected one in turn.
 */
final class NoticeRoute {
    private static final long SILENCE_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    private final Wallet wallet;
    private final Predicate<String> isConnected;
    private String broker;
    private long trustedNanos;

    NoticeRoute(Wallet wallet, Predicate<String> isConnected, long nowNanos) {
        this.wallet = wallet;
        this.isConnected = isConnected;
        broker = wallet.broker();
        trustedNanos = nowNanos;
    }

    String choose(boolean awaitsReceipts, long nowNanos) {
        if (wallet.isUsingLease()) {
            broker = wallet.broker();
            trustedNanos = nowNanos;
        } else if (!awaitsReceipts) {
            trustedNanos = nowNanos;
        } else if (!isConnected.test(broker) || nowNanos - trustedNanos >= SILENCE_NANOS) {
            broker = nextConnected();
            trustedNanos = nowNanos;
        }
        return broker;
    }

    void gaveReceipts(String from, long nowNanos) {
        broker = from;
        trustedNanos = nowNanos;
    }

    private String nextConnected() {
        List<String> brokers = wallet.brokers();
        for (int step = 1, at = brokers.indexOf(broker); step <= brokers.size(); step++) {
            String next = brokers.get((at + step) % brokers.size());
            if (isConnected.test(next)) {
                return next;
            }
        }
        return broker;
    }
}
