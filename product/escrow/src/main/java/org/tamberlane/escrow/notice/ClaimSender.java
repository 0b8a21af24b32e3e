package org.tamberlane.escrow.notice;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.notice.DueWins.Due;

/** Says what the uncommitted wins have reserved, for as long as any is overdue. One thread uses it. */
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

    private final int shard;
    private final long taker;
    private final ObjLongConsumer<Claims> out;

    /** For each taker whose claims may stand, how many more times to say that it has none, as no answer comes. */
    private final Map<Long, Integer> withdrawalsByTaker = new LinkedHashMap<>();

    private long claimedStampMillis;
    private long nextNanos;

    ClaimSender(int shard, long taker, ObjLongConsumer<Claims> out, long nowNanos) {
        this.shard = shard;
        this.taker = taker;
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
                && heardStampMillis != 0
                && claimedStampMillis < heardStampMillis + MOST_LEAD_MILLIS
                && nowNanos - nextNanos >= 0;
    }

    /**
     * Until {@code knowsInherited}, it leaves standing whatever earlier processes last claimed.
     *
     * @param mostListed accounts that a message may list, beyond which it only bounds their amounts
     */
    void send(
            long stampMillis,
            Map<Long, Due> byTaker,
            int mostListed,
            int format,
            boolean knowsInherited,
            long nowNanos) {
        byTaker.keySet().forEach(each -> withdrawalsByTaker.put(each, WITHDRAWALS));
        int longest = 0;
        for (Map.Entry<Long, Integer> each : withdrawalsByTaker.entrySet()) {
            if (knowsInherited || each.getKey() == taker) {
                Due due = byTaker.getOrDefault(each.getKey(), Due.NONE);
                Claims claims = ClaimSummary.of(shard, each.getKey(), stampMillis, due, mostListed, format);
                longest = Math.max(longest, claims.largest().size());
                each.setValue(each.getValue() - (claims.isEmpty() ? 1 : 0));
                out.accept(claims, nowNanos);
            }
        }
        withdrawalsByTaker.values().removeIf(left -> left == 0);
        claimedStampMillis = stampMillis;
        long furtherNanos = mostListed < Claims.MOST_LISTED ? SLOW_FURTHER_GAP_NANOS : FURTHER_GAP_NANOS;
        nextNanos = nowNanos + GAP_NANOS + furtherNanos * longest / mostListed;
    }
}
