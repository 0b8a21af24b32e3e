package org.tamberlane.escrow.notice;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.notice.DueWins.Due;
import org.tamberlane.escrow.wire.Format;

/** Fits what one taker's wins have reserved into a bounded message, which asks for as little more as it can. */
final class ClaimSummary {
    /** For each account that may be listed. */
    private static final int GROUP_ITEMS = 4;

    private record Key(long brokerLease, int generation, int magnitude) {}

    private ClaimSummary() {}

    /** @param mostListed accounts that it may list, beyond which it only bounds their amounts */
    static Claims of(int shard, long taker, long stampMillis, Due due, int mostListed, int format) {
        List<Claim> listed = new ArrayList<>();
        due.nanoUsdByAccount().forEach((account, nanoUsd) -> listed.add(new Claim(account, nanoUsd)));
        listed.sort(Comparator.comparingLong(Claim::nanoUsd).reversed());
        int unlisted = Math.max(0, listed.size() - mostListed);
        boolean grouped = format >= Format.GROUPED_CLAIMS && unlisted <= ClaimGroup.MOST_ACCOUNTS;
        // A bound is furthest off for the largest, and a repeat of a charged win may be all that the smallest have.
        int from = Math.min(listed.size() - unlisted, grouped ? mostListed / 2 : mostListed);
        List<Claim> others = List.copyOf(listed.subList(from, from + unlisted));
        listed.subList(from, from + unlisted).clear();

        var otherCampaigns = new BitSet();
        if (!grouped) {
            others.forEach(claim -> otherCampaigns.set(claim.account().campaign()));
        }
        return new Claims(
                shard,
                taker,
                stampMillis,
                List.copyOf(listed),
                otherCampaigns,
                otherCampaigns.isEmpty() ? 0 : others.getFirst().nanoUsd(),
                names(listed, due, mostListed),
                grouped ? groups(others, GROUP_ITEMS * mostListed) : List.of());
    }

    /** The smallest accounts' first. */
    private static List<Bid> names(List<Claim> largestFirst, Due due, int most) {
        return largestFirst.reversed().stream()
                .flatMap(claim -> due.bidsByAccount().getOrDefault(claim.account(), List.of()).stream())
                .limit(most)
                .toList();
    }

    /** Each bound is under twice its accounts' amounts, or if that takes too many items, is that of a whole lease. */
    private static List<ClaimGroup> groups(List<Claim> claims, int mostItems) {
        List<ClaimGroup> fine = groups(
                claims,
                claim -> new Key(
                        claim.account().brokerLease(),
                        claim.account().generation(),
                        Long.numberOfLeadingZeros(claim.nanoUsd())));
        return fine.stream().mapToInt(ClaimGroup::size).sum() <= mostItems
                ? fine
                : groups(claims, claim -> new Key(claim.account().brokerLease(), ClaimGroup.ANY_GENERATION, 0));
    }

    private static List<ClaimGroup> groups(List<Claim> largestFirst, Function<Claim, Key> keyOf) {
        Map<Key, List<Claim>> byKey = new LinkedHashMap<>();
        largestFirst.forEach(claim -> byKey.computeIfAbsent(keyOf.apply(claim), _ -> new ArrayList<>())
                .add(claim));
        List<ClaimGroup> groups = new ArrayList<>();
        byKey.forEach((key, claims) -> groups.add(new ClaimGroup(
                key.brokerLease,
                key.generation,
                claims.getFirst().nanoUsd(),
                IntArrayList.toList(claims.stream()
                        .mapToInt(claim -> claim.account().campaign())
                        .sorted()
                        .distinct()))));
        return groups;
    }
}
