package org.tamberlane.ledger;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.report.UnsettledDay;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.GroupId;

/** Keeps the settling of a restore within the budgets of advertisers and orders, summed over all shards. */
final class GroupSettlement {
    /** One budget of one group. */
    record Budget(GroupId group, int span) {}

    private final Shards shards;
    private final Map<Budget, Long> statedNanoUsd = new HashMap<>();
    private final Map<Budget, Long> roomAfterwards = new HashMap<>();

    GroupSettlement(Shards shards) {
        this.shards = shards;
    }

    /** Puts an operator's figure in place of the budget in force. Returns false if another was stated for it. */
    boolean state(Budget budget, long nanoUsd) {
        return statedNanoUsd.computeIfAbsent(budget, _ -> nanoUsd) == nanoUsd;
    }

    Map<Budget, Long> stated() {
        return statedNanoUsd;
    }

    /** The most that one shard's charged and held money may come to, beside what the others have now. */
    List<GroupCommand.Amounts> ceilings(Shard shard, List<UnsettledDay> itsDays) {
        Map<GroupId, GroupCommand.Amounts> ceilings = new HashMap<>();
        itsDays.stream()
                .flatMap(day -> budgetsOver(day).stream())
                .distinct()
                .forEach(budget -> ceilings.computeIfAbsent(
                                budget.group, group -> new GroupCommand.Amounts(group, new TreeMap<>()))
                        .nanoUsdBySpan()
                        .put(budget.span, leftBeside(budget, other -> !other.equals(shard))));
        return List.copyOf(ceilings.values());
    }

    /** Once all is charged, the budgets that leave a day less than its campaign's own do. */
    List<Budget> limiting(UnsettledDay day) {
        return budgetsOver(day).stream()
                .filter(budget ->
                        roomAfterwards.computeIfAbsent(budget, _ -> leftBeside(budget, _ -> true)) < day.roomNanoUsd())
                .toList();
    }

    private List<Budget> budgetsOver(UnsettledDay day) {
        return day.groups().stream()
                .flatMap(group -> Stream.of(
                        new Budget(group, (int) day.spend().day().toEpochDay()),
                        new Budget(group, GroupBalance.LIFETIME)))
                .toList();
    }

    private long leftBeside(Budget budget, Predicate<Shard> counts) {
        long left = statedNanoUsd.getOrDefault(
                budget,
                read(budget, _ -> true, book -> book.budgetNanoUsd(budget.span))
                        .min()
                        .orElseThrow());
        return left == Limits.UNLIMITED
                ? left
                : read(budget, counts, book -> book.committedNanoUsd(budget.span))
                        .reduce(left, (rest, committed) -> Math.max(0, rest - committed));
    }

    private LongStream read(Budget budget, Predicate<Shard> among, ToLongFunction<GroupBook> amount) {
        return shards.all().stream()
                .filter(among)
                .flatMapToLong(shard -> Arrays.stream(shard.<long[]>read(
                        books -> Stream.ofNullable(books.state().groups().get(budget.group))
                                .mapToLong(amount)
                                .toArray())));
    }
}
