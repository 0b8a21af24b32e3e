package org.tamberlane.books.shares;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.GroupId;

/**
 * Moves some groups' free money between shards. First every shard gives up what it should not keep, and says what it
 * still has. Then each gets a new share out of what the budget leaves beside that. Last, the deferred wins go on record.
 *
 * <p>Any node may run a round, and may stop at any point, which only leaves money unshared until the next. A shard opens
 * each number once and in rising order, and takes a share only from the round that it opened last. So a round that all
 * shards have opened has seen every share that an earlier one can ever give. Nothing is carried from round to round.
 */
public final class ShareRound {
    /** With usual ids, a command of this many groups is still small enough to go ahead of imports. */
    public static final int MOST_GROUPS = 100;

    private final long nonce;
    private final List<List<GroupBalance>> seen;

    /**
     * @param seen for each group a balance of each shard, which may be out of date
     * @param nonce random, and not zero
     */
    public ShareRound(List<List<GroupBalance>> seen, long nonce) {
        this.seen = seen;
        this.nonce = nonce;
    }

    /** Turns each shard's balances into each group's, and leaves out a group that some shard lacks, or lacks a cut of. */
    public static List<List<GroupBalance>> byGroup(List<List<GroupBalance>> byShard) {
        return byShard.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(GroupBalance::group, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(group -> group.size() == byShard.size())
                .filter(group -> group.stream()
                        .allMatch(balance ->
                                group.stream().allMatch(other -> other.version() >= balance.soundFromVersion())))
                .toList();
    }

    /** Whether a group needs a round, by its balance in each shard. */
    public static boolean isDue(List<GroupBalance> group) {
        return !isSettled(group.stream().map(GroupBalance::rounds).toList())
                || group.stream().anyMatch(balance -> balance.rounds().awaitsLostBids() != awaitsLostBids(group))
                || Division.of(group).stream().anyMatch(Division::isDue);
    }

    /** Whether every shard has had its share from a round that knew of the last edit, joining and restore. */
    public static boolean isSettled(List<GroupBalance.Rounds> byShard) {
        long outdated =
                byShard.stream().mapToLong(GroupBalance.Rounds::outdated).max().orElseThrow();
        return byShard.stream().allMatch(rounds -> rounds.divided() > outdated);
    }

    /** The first command for each shard. */
    public List<GroupCommand.Yield> openings() {
        long newest = seen.stream()
                .flatMap(List::stream)
                .mapToLong(balance -> balance.rounds().newest())
                .max()
                .orElse(0);
        return amounts(seen, Division::parts).stream()
                .map(kept -> new GroupCommand.Yield(newest + 1, nonce, kept))
                .toList();
    }

    /** The second command for each shard, given every shard's result of the first. */
    public List<GroupCommand.Divide> divisions(List<Result> results) {
        List<List<GroupBalance>> opened = results.stream()
                .map(ShareRound::balancesIn)
                .map(balances -> balances.stream()
                        .filter(balance -> balance.rounds().nonce() == nonce)
                        .toList())
                .toList();
        List<List<GroupBalance>> groups = byGroup(opened);
        List<GroupId> waiting = groups.stream()
                .filter(ShareRound::awaitsLostBids)
                .map(group -> group.getFirst().group())
                .toList();
        return amounts(groups, Division::shares).stream()
                .map(shares -> new GroupCommand.Divide(nonce, shares, waiting))
                .toList();
    }

    /** The third command for each shard, given every shard's result of the second. There is none unless wins are deferred. */
    public List<GroupCommand.Conclude> conclusions(List<Result> results) {
        List<List<GroupBalance>> groups = byGroup(
                        results.stream().map(ShareRound::balancesIn).toList())
                .stream()
                .filter(group ->
                        group.stream().anyMatch(balance -> balance.demand().defersWins()))
                .toList();
        if (groups.isEmpty()) {
            return List.of();
        }
        long round = groups.getFirst().getFirst().rounds().divided();
        var own = amounts(groups, division -> division.ceilings(Math.floorMod(nonce, results.size())));
        var utmost = amounts(groups, Division::utmostCeilings);
        return IntStream.range(0, results.size())
                .mapToObj(shard -> new GroupCommand.Conclude(round, ceilings(own.get(shard), utmost.get(shard))))
                .toList();
    }

    private static List<GroupCommand.Ceilings> ceilings(
            List<GroupCommand.Amounts> own, List<GroupCommand.Amounts> utmost) {
        return IntStream.range(0, own.size())
                .mapToObj(place -> new GroupCommand.Ceilings(
                        own.get(place).group(),
                        own.get(place).nanoUsdBySpan(),
                        utmost.get(place).nanoUsdBySpan()))
                .toList();
    }

    private static List<GroupBalance> balancesIn(Result result) {
        return result instanceof Result.Balances all ? all.balances() : List.of();
    }

    private static boolean awaitsLostBids(List<GroupBalance> group) {
        return group.stream().anyMatch(balance -> balance.demand().awaitsLostBids());
    }

    /** By shard. */
    private List<List<GroupCommand.Amounts>> amounts(
            List<List<GroupBalance>> groups, Function<Division, long[]> amountByShard) {
        List<List<GroupCommand.Amounts>> all = Stream.<List<GroupCommand.Amounts>>generate(ArrayList::new)
                .limit(seen.getFirst().size())
                .toList();
        for (List<GroupBalance> group : groups) {
            all.forEach(amounts ->
                    amounts.add(new GroupCommand.Amounts(group.getFirst().group(), new TreeMap<>())));
            for (Division division : Division.of(group)) {
                long[] amounts = amountByShard.apply(division);
                for (int shard = 0; shard < amounts.length; shard++) {
                    all.get(shard).getLast().nanoUsdBySpan().put(division.span(), amounts[shard]);
                }
            }
        }
        return all;
    }
}
