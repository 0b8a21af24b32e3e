package org.tamberlane.escrow.bidder;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.BidCount;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Winless;
import org.tamberlane.escrow.wallet.Wallet;

/**
 * Finds the exchanges whose notices have stopped, which could bill without limit. It tells each shard how many bids
 * were sent, and each answers with the sources that have brought it no win. The control thread ticks it.
 */
public final class SourceWatch {
    private static final long REPORT_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    private final String region;
    private final List<Wallet> wallets;
    private final Outbox outbox;
    private final RandomGenerator random;
    private final Map<String, Source> byExchange = new ConcurrentHashMap<>();
    private final long[] fromStampByShard;
    private long nextReportNanos;

    /** There is a wallet for each shard. */
    public SourceWatch(String region, List<Wallet> wallets, Outbox outbox, RandomGenerator random, long nowNanos) {
        this.region = region;
        this.wallets = wallets;
        this.outbox = outbox;
        this.random = random;
        this.fromStampByShard = new long[wallets.size()];
        this.nextReportNanos = nowNanos;
    }

    /** Any thread may ask. */
    public Source of(String exchange) {
        Source known = byExchange.get(exchange);
        return known != null ? known : byExchange.computeIfAbsent(exchange, this::open);
    }

    public void tick(long nowNanos) {
        for (Source source : byExchange.values()) {
            source.setSilent(isSilent(source.id()));
        }
        if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_NANOS;
            report();
        }
    }

    private Source open(String exchange) {
        return new Source(region, exchange, wallets.size());
    }

    /** A win in any shard shows that notices arrive, so only the bids since the newest count. Shards' stamps differ, and ages don't. */
    private boolean isSilent(int source) {
        long newestWinAgeMillis = Long.MAX_VALUE;
        for (Wallet wallet : wallets) {
            Winless winless = winless(wallet, source);
            if (winless == null) {
                return false;
            }
            if (winless.wonStampMillis() != Winless.NEVER) {
                newestWinAgeMillis =
                        Math.min(newestWinAgeMillis, wallet.newestStampMillis() - winless.wonStampMillis());
            }
        }
        long bids = 0;
        for (Wallet wallet : wallets) {
            Winless winless = winless(wallet, source);
            bids += winless == null ? 0 : winless.bidsAfter(wallet.newestStampMillis() - newestWinAgeMillis);
        }
        return bids >= Winless.LEAST_BIDS;
    }

    private static @Nullable Winless winless(Wallet wallet, int source) {
        for (Winless each : wallet.newestTerms().withoutWins()) {
            if (each.source() == source) {
                return each;
            }
        }
        return null;
    }

    /** Every shard hears of each source that had bids, since even one that had none of them must say that it has no win. */
    private void report() {
        List<List<BidCount>> countsByShard = new ArrayList<>();
        wallets.forEach(_ -> countsByShard.add(new ArrayList<>()));
        for (Source source : byExchange.values()) {
            for (int window = 0; window < Windows.COUNT; window++) {
                if (source.hasBidIn(window)) {
                    count(source, window, countsByShard);
                }
            }
        }
        for (int shard = 0; shard < wallets.size(); shard++) {
            Wallet wallet = wallets.get(shard);
            List<BidCount> counts = countsByShard.get(shard);
            if (!counts.isEmpty()) {
                outbox.send(
                        wallet.broker(),
                        new NoticeMessage.BidsSent(shard, random.nextLong(), fromStampByShard[shard], counts));
            }
            fromStampByShard[shard] = wallet.newestStampMillis();
        }
    }

    private void count(Source source, int window, List<List<BidCount>> countsByShard) {
        boolean hadBids = false;
        for (int shard = 0; shard < wallets.size(); shard++) {
            long bids = source.takeBids(shard, window);
            countsByShard.get(shard).add(new BidCount(source.id(), bids, window));
            hadBids |= bids > 0;
        }
        if (!hadBids) {
            countsByShard.forEach(List::removeLast);
        }
    }
}
