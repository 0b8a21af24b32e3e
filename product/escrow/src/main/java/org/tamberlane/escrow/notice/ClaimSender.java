package org.tamberlane.escrow.notice;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.notice.DueWins.Due;

/** Says what the uncommitted wins have reserved, for as long as any is overdue. The control thread owns it. */
final class ClaimSender {
    /** A healthy commit takes less. The rest of a period's grace, more than a lease, is for the ledger to hear of it. */
    static final long OVERDUE_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    private static final long GAP_NANOS = 500 * Terms.NANOS_PER_MILLI;

    /** Every replica logs them, so the longest go less often. */
    private static final long FURTHER_GAP_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    /** Those that are cut short for a slow ledger go less often still. It is answering, so they are not being lost. */
    private static final long SLOW_FURTHER_GAP_NANOS = 4_000 * Terms.NANOS_PER_MILLI;

    /** For 20 s or more. A broker that this bidder has left repeats its last claims for 15 s, perhaps to a new leader. */
    private static final int WITHDRAWALS = 40;

    /** The ledger takes claims under any stamp that its brokers' permits can come to, which is further ahead still. */
    private static final long MOST_LEAD_MILLIS = 1_000;

    private record Count(CompletableFuture<List<Claims>> claims, int mostListed, long sinceNanos) {}

    private final int shard;
    private final long taker;
    private final Executor counter;
    private final ObjLongConsumer<Claims> out;

    /** For each taker whose claims may stand, how many more times to say that it has none, as no answer comes. */
    private final Map<Long, Integer> withdrawalsByTaker = new LinkedHashMap<>();

    private @Nullable Count count;
    private long claimedStampMillis;
    private long nextNanos;

    ClaimSender(int shard, long taker, Executor counter, ObjLongConsumer<Claims> out, long nowNanos) {
        this.shard = shard;
        this.taker = taker;
        this.counter = counter;
        this.out = out;
        nextNanos = nowNanos;
    }

    /** Notes a taker whose claims may stand from before this process started. */
    void inherit(long earlierTaker) {
        withdrawalsByTaker.put(earlierTaker, WITHDRAWALS);
    }

    /** The newest stamp that has been heard or claimed under. New claims need the next, as they cover only older wins. */
    long stampMillis(long heardStampMillis) {
        return Math.max(heardStampMillis, claimedStampMillis);
    }

    boolean isDue(long heardStampMillis, boolean anyOverdue, long nowNanos) {
        return (anyOverdue || !withdrawalsByTaker.isEmpty())
                && count == null
                && heardStampMillis != 0
                && claimedStampMillis < heardStampMillis + MOST_LEAD_MILLIS
                && nowNanos - nextNanos >= 0;
    }

    /**
     * Begins to make claims. Until {@code knowsInherited}, they leave standing whatever earlier processes last claimed.
     *
     * @param mostListed accounts that a message may list, beyond which it only bounds their amounts
     * @param isPartial earlier processes may have left more wins, whose claims must not end before they expire
     */
    void count(
            long stampMillis,
            WaitingWins waiting,
            int mostListed,
            boolean knowsInherited,
            boolean isPartial,
            long nowNanos) {
        Set<Long> takers = new LinkedHashSet<>(withdrawalsByTaker.keySet());
        Supplier<List<Claims>> summarise = () -> {
            Map<Long, Due> byTaker = waiting.dueByTaker(stampMillis);
            takers.addAll(byTaker.keySet());
            return takers.stream()
                    .filter(each -> knowsInherited || each == taker)
                    .map(each ->
                            ClaimSummary.of(shard, each, stampMillis, byTaker.getOrDefault(each, Due.NONE), mostListed))
                    .map(claims -> isPartial && claims.taker() != taker ? claims.asPartial() : claims)
                    .toList();
        };
        count = new Count(CompletableFuture.supplyAsync(summarise, counter), mostListed, nowNanos);
        claimedStampMillis = stampMillis;
    }

    /** Sends the claims that were begun, if they are ready. */
    void sendCounted(long nowNanos) {
        if (count == null || !count.claims.isDone()) {
            return;
        }
        int longest = 0;
        for (Claims claims : count.claims.join()) {
            longest = Math.max(
                    longest, Math.min(count.mostListed, claims.largest().size() + 2 * claims.itemsOfBids()));
            if (claims.isEmpty()) {
                withdrawalsByTaker.computeIfPresent(claims.taker(), (_, left) -> left > 1 ? left - 1 : null);
            } else {
                withdrawalsByTaker.put(claims.taker(), WITHDRAWALS);
            }
            if (!(claims.isEmpty() && claims.partial())) {
                out.accept(claims, nowNanos);
            }
        }
        long furtherNanos = count.mostListed < Claims.MOST_LISTED ? SLOW_FURTHER_GAP_NANOS : FURTHER_GAP_NANOS;
        nextNanos = count.sinceNanos + GAP_NANOS + furtherNanos * longest / count.mostListed;
        count = null;
    }
}
