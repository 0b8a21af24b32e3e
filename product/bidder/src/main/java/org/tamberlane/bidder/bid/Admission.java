package org.tamberlane.bidder.bid;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.escrow.wallet.Wallet;

/** Decides in which shards one thread's present request may bid, and fixes the permit that it has in each. */
final class Admission {
    enum Standing {
        PERMITTED,
        NO_PERMIT,
        STOPPED,
        WINS_BEHIND,
        NO_NOTICES
    }

    private final String region;
    private final Wallet[] wallets;
    private final Permit[] permits;
    private final boolean[] usable;
    private long winWindowMillis;

    Admission(String region, List<Wallet> walletsByShard) {
        this.region = region;
        wallets = walletsByShard.toArray(Wallet[]::new);
        permits = walletsByShard.stream().map(Wallet::permit).toArray(Permit[]::new);
        usable = new boolean[wallets.length];
    }

    @SuppressWarnings("ReferenceEquality")
    Standing admit(Exchange exchange, Source source, long nowNanos) {
        if (exchange.expectsNotices() && !isDrawn(source.bidShare())) {
            return Standing.NO_NOTICES;
        }
        winWindowMillis = Long.MAX_VALUE;
        boolean anyUsable = false;
        boolean anyStopped = false;
        boolean anyBehind = false;
        for (int shard = 0; shard < wallets.length; shard++) {
            Permit permit = wallets[shard].permit();
            if (permits[shard] != permit) { // Storing a reference costs a collector's barrier.
                permits[shard] = permit;
            }
            boolean stopped = permit.stops().stops(region, exchange.name());
            boolean permitted = !stopped && permit.isValid(nowNanos);
            usable[shard] = permitted && isDrawn(wallets[shard].bidShare());
            if (usable[shard]) {
                winWindowMillis = Math.min(winWindowMillis, permit.winWindowMillis());
            }
            anyUsable |= usable[shard];
            anyStopped |= stopped;
            anyBehind |= permitted && !usable[shard];
        }
        if (anyUsable) {
            return Standing.PERMITTED;
        }
        return anyBehind ? Standing.WINS_BEHIND : anyStopped ? Standing.STOPPED : Standing.NO_PERMIT;
    }

    Permit permit(int shard) {
        return permits[shard];
    }

    boolean mayBid(int shard) {
        return usable[shard];
    }

    /** The shortest of the usable permits', which differ only while a change reaches the shards. */
    long winWindowMillis() {
        return winWindowMillis;
    }

    private static boolean isDrawn(double share) {
        return share >= 1 || ThreadLocalRandom.current().nextDouble() < share;
    }
}
