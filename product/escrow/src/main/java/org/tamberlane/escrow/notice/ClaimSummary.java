package org.tamberlane.escrow.notice;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidNames;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.notice.DueWins.Due;
import org.tamberlane.escrow.notice.DueWins.Win;

/** Fits what one taker's wins have reserved into a bounded message, which asks for as little more as it can. */
final class ClaimSummary {
    /** For each account that may be listed. */
    private static final int GROUP_ITEMS = 4;

    /** A name is the longest item, so short claims have half as many, down to this. */
    private static final int LEAST_NAMED = 8;

    /** How many leading bits the amounts of a group may have to share: all, or enough for 1.6%, an eighth or a factor of two. */
    private static final int[] PRECISIONS = {Long.SIZE, 7, 4, 1};

    private record Key(long brokerLease, int generation, long roundedNanoUsd) {}

    private ClaimSummary() {}

    /** @param mostListed accounts that it may list, beyond which it only bounds their amounts */
    static Claims of(int shard, long taker, long stampMillis, Due due, int mostListed) {
        List<Claim> listed = new ArrayList<>();
        due.nanoUsdByAccount().forEach((account, nanoUsd) -> listed.add(new Claim(account, nanoUsd)));
        listed.sort(Comparator.comparingLong(Claim::nanoUsd).reversed());
        List<Claim> all = List.copyOf(listed);
        int unlisted = Math.max(0, listed.size() - mostListed);
        boolean grouped = unlisted <= ClaimGroup.MOST_ACCOUNTS;
        // A bound is furthest off for the largest, and a repeat of a charged win may be all that the smallest have.
        int from = Math.min(listed.size() - unlisted, grouped ? mostListed / 2 : mostListed);
        List<Claim> others = List.copyOf(listed.subList(from, from + unlisted));
        listed.subList(from, from + unlisted).clear();

        var otherCampaigns = new BitSet();
        if (!grouped) {
            others.forEach(claim -> otherCampaigns.set(claim.account().campaign()));
        }
        List<ClaimGroup> groups = grouped ? groups(others, mostListed) : List.of();
        // Nothing can be taken off a bound that several accounts of a campaign share.
        boolean eachHasBound =
                grouped && groups.stream().allMatch(group -> group.generation() != ClaimGroup.ANY_GENERATION);
        Stream<Bid> names = names(eachHasBound ? all : listed, due);
        int items = mostListed < Claims.MOST_LISTED ? Math.max(LEAST_NAMED, mostListed / 2) : mostListed;
        return new Claims(
                shard,
                taker,
                stampMillis,
                dated(listed, due, mostListed),
                otherCampaigns,
                otherCampaigns.isEmpty() ? 0 : others.getFirst().nanoUsd(),
                BidNames.of(names.iterator(), items),
                groups);
    }

    /** Splits each claim by its bids' periods. Long messages go less often, so that may fill only half the list. */
    private static List<Claim> dated(List<Claim> listed, Due due, int mostListed) {
        int mostParts = Math.max(1, mostListed / 2 / Math.max(1, listed.size()));
        List<Claim> dated = new ArrayList<>();
        for (Claim claim : listed) {
            List<Claim> parts = byPeriod(claim, due);
            parts.stream()
                    .gather(Gatherers.windowFixed(Math.ceilDiv(parts.size(), mostParts)))
                    .forEach(run -> dated.add(new Claim(
                            claim.account(),
                            run.stream().mapToLong(Claim::nanoUsd).reduce(0, Claim::sum),
                            run.getFirst().fromStampMillis())));
        }
        return dated;
    }

    /** Oldest first. */
    private static List<Claim> byPeriod(Claim claim, Due due) {
        Long2LongSortedMap open = due.openByAccount().get(claim.account());
        if (open == null) {
            return List.of(claim);
        }
        List<Claim> parts = new ArrayList<>();
        long undated = claim.nanoUsd() - open.values().longStream().reduce(0, Claim::sum);
        if (undated > 0) {
            parts.add(new Claim(claim.account(), undated));
        }
        open.long2LongEntrySet()
                .forEach(each -> parts.add(new Claim(claim.account(), each.getLongValue(), each.getLongKey())));
        return parts;
    }

    /** The smallest accounts' first. */
    private static Stream<Bid> names(List<Claim> largestFirst, Due due) {
        return largestFirst.reversed().stream()
                .map(Claim::account)
                .flatMap(account -> due.winsByAccount().getOrDefault(account, List.of()).stream()
                        .sorted(Win.ORDER)
                        .map(win -> win.nameIn(account)));
    }

    /** The closest bounds that fit, or else those of whole leases. A slow ledger is given little more to log for closeness. */
    private static List<ClaimGroup> groups(List<Claim> claims, int mostListed) {
        for (int bits : PRECISIONS) {
            int mostItems = bits > 1 && mostListed < Claims.MOST_LISTED ? mostListed : GROUP_ITEMS * mostListed;
            List<ClaimGroup> groups = groups(
                    claims,
                    claim -> new Key(
                            claim.account().brokerLease(),
                            claim.account().generation(),
                            rounded(claim.nanoUsd(), bits)));
            if (groups.stream().mapToInt(ClaimGroup::size).sum() <= mostItems) {
                return groups;
            }
        }
        return groups(claims, claim -> new Key(claim.account().brokerLease(), ClaimGroup.ANY_GENERATION, 0));
    }

    private static long rounded(long nanoUsd, int bits) {
        int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(nanoUsd) - bits);
        return nanoUsd >> dropped << dropped;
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
