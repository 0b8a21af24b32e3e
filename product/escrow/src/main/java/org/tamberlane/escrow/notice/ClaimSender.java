package org.tamberlane.escrow.notice;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.notice.UncommittedWins.Due;

/** Says what the uncommitted wins have reserved, for as long as any is overdue. One thread uses it. */
final class ClaimSender {
    private static final long GAP_NANOS = 500 * Terms.NANOS_PER_MILLI;

    /** Every replica logs them, so longer claims go less often: at most 2.5 s apart. */
    private static final long GAP_PER_ACCOUNT_NANOS = 2 * Terms.NANOS_PER_MILLI;

    /** For 20 s or more. A broker that this bidder has left repeats its last claims for 15 s, perhaps to a new leader. */
    private static final int WITHDRAWALS = 40;

    /** The ledger takes claims under any stamp that its brokers' permits can come to, which is further ahead still. */
    private static final long MOST_LEAD_MILLIS = 1_000;

    private final int shard;
    private final long taker;
    private final UncommittedWins wins;
    private final ObjLongConsumer<Claims> out;

    /** For each taker whose claims may stand, how many more times to say that it has none, as no answer comes. */
    private final Map<Long, Integer> withdrawalsByTaker = new LinkedHashMap<>();

    private long claimedStampMillis;
    private long nextNanos;

    ClaimSender(int shard, long taker, UncommittedWins wins, ObjLongConsumer<Claims> out, long nowNanos) {
        this.shard = shard;
        this.taker = taker;
        this.wins = wins;
        this.out = out;
        nextNanos = nowNanos;
    }

    /** Notes a taker whose claims may stand from before this process started. */
    void inherit(long earlierTaker) {
        withdrawalsByTaker.put(earlierTaker, WITHDRAWALS);
    }

    /** The stamp to take a win under now. Only claims that are made later have a newer one. */
    long stampMillis(long heardStampMillis) {
        return Math.max(heardStampMillis, claimedStampMillis);
    }

    /** Until {@code knowsInherited}, it leaves standing whatever earlier processes last claimed. */
    void tick(long heardStampMillis, LedgerTerms terms, boolean knowsInherited, long nowNanos) {
        // Claims cover only wins of an older stamp. Waiting to hear one could use up most of a period's grace.
        long stampMillis = stampMillis(heardStampMillis) + 1;
        if (heardStampMillis == 0 || stampMillis > heardStampMillis + MOST_LEAD_MILLIS || nowNanos - nextNanos < 0) {
            return;
        }
        boolean overdue = wins.isAnyOverdue(nowNanos);
        if (!overdue && withdrawalsByTaker.isEmpty()) {
            return;
        }
        Map<Long, Due> byTaker = overdue ? wins.due(stampMillis, terms) : Map.of();
        byTaker.keySet().forEach(each -> withdrawalsByTaker.put(each, WITHDRAWALS));
        int longest = 0;
        for (Map.Entry<Long, Integer> each : withdrawalsByTaker.entrySet()) {
            if (knowsInherited || each.getKey() == taker) {
                Claims claims = summarise(each.getKey(), stampMillis, byTaker.getOrDefault(each.getKey(), Due.NONE));
                longest = Math.max(longest, claims.largest().size());
                each.setValue(each.getValue() - (claims.isEmpty() ? 1 : 0));
                out.accept(claims, nowNanos);
            }
        }
        withdrawalsByTaker.values().removeIf(left -> left == 0);
        claimedStampMillis = stampMillis;
        nextNanos = nowNanos + GAP_NANOS + longest * GAP_PER_ACCOUNT_NANOS;
    }

    private Claims summarise(long claimant, long stampMillis, Due due) {
        List<Claim> largestFirst = due.nanoUsdByAccount().entrySet().stream()
                .map(each -> new Claim(each.getKey(), each.getValue()))
                .sorted(Comparator.comparingLong(Claim::nanoUsd).reversed())
                .toList();
        int listed = Math.min(largestFirst.size(), Claims.MOST_LISTED);
        List<Claim> others = largestFirst.subList(listed, largestFirst.size());
        var otherCampaigns = new BitSet();
        others.forEach(claim -> otherCampaigns.set(claim.account().campaign()));
        return new Claims(
                shard,
                claimant,
                stampMillis,
                List.copyOf(largestFirst.subList(0, listed)),
                otherCampaigns,
                others.isEmpty() ? 0 : others.getFirst().nanoUsd(),
                others.isEmpty() && due.bids().size() <= Claims.MOST_LISTED ? due.bids() : List.of());
    }
}
