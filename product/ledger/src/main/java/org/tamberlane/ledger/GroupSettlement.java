package org.tamberlane.ledger;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.UnsettledDay;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.EpochCommand.ChargeWriteOffs.Step;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.message.Notice;

/** Keeps the settling of a restore within the budgets of advertisers and orders, summed over all shards. */
final class GroupSettlement {
    private static final long BEYOND_ANY_BUDGET = Long.MAX_VALUE / 4;

    /** One budget of one group. */
    record Budget(GroupId group, int span) {}

    private final Shards shards;
    private final Map<Budget, Long> statedNanoUsd = new HashMap<>();
    private final Map<Budget, Long> recalledNanoUsd = new HashMap<>();
    private final Map<Budget, Long> roomAfterwards = new HashMap<>();

    GroupSettlement(Shards shards) {
        this.shards = shards;
    }

    /** Puts an operator's figure in place of the budget in force. Returns false if another was stated for it. */
    boolean state(Budget budget, long nanoUsd) {
        return statedNanoUsd.computeIfAbsent(budget, _ -> nanoUsd) == nanoUsd;
    }

    /** Lets earlier commands' figures limit this one, beside the budgets in force, wherever it states none. */
    void recall(List<UnsettledDay> days) {
        days.stream()
                .flatMap(day -> day.groupsStated().stream())
                .forEach(each -> each.nanoUsdBySpan()
                        .forEach((span, nanoUsd) ->
                                recalledNanoUsd.merge(new Budget(each.group(), span), nanoUsd, Math::min)));
    }

    /** This command's figures over these days, for the books to keep. */
    List<GroupCommand.Amounts> statementsOver(List<UnsettledDay> days) {
        Set<Budget> concerned =
                days.stream().flatMap(day -> budgetsOver(day).stream()).collect(Collectors.toSet());
        return statedNanoUsd.entrySet().stream()
                .filter(each -> concerned.contains(each.getKey()))
                .map(each -> new GroupCommand.Amounts(
                        each.getKey().group, new TreeMap<>(Map.of(each.getKey().span, each.getValue()))))
                .toList();
    }

    Map<Budget, Long> stated() {
        return statedNanoUsd;
    }

    /**
     * Keeps the other shards' late wins from the money of these days' groups, and returns the command that charges some of
     * their wins from it. Those shards also lose their shares of old days.
     */
    Function<List<Notice>, Command> reserveFor(Shard shard, List<UnsettledDay> itsDays) {
        List<GroupCommand.Amounts> nothing = amounts(itsDays, _ -> 0);
        shard.catchUp();
        var _ = shard.submit(new EpochCommand.ChargeWriteOffs(List.of(), nothing, Step.HOLD, 0));
        shard.catchUp();
        long heldAtMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        for (Shard other : shards.all()) {
            if (!other.equals(shard) && !nothing.isEmpty()) {
                var _ = other.submit(new EpochCommand.ChargeWriteOffs(List.of(), nothing, Step.END_ROUNDS, 0));
            }
        }
        shards.all().forEach(Shard::catchUp);
        List<GroupCommand.Amounts> ceilings = ceilings(shard, itsDays);
        return wins -> new EpochCommand.ChargeWriteOffs(wins, ceilings, Step.CHARGE, heldAtMillis);
    }

    /** The most that one shard's charged and held money may come to by its own books, beside all that the group has now. */
    private List<GroupCommand.Amounts> ceilings(Shard shard, List<UnsettledDay> itsDays) {
        return amounts(itsDays, budget -> {
            // First, so that whatever is charged meanwhile only lowers the ceiling.
            long own = read(budget, shard::equals, book -> book.committedNanoUsd(budget.span))
                    .sum();
            long left = left(budget);
            return left == Limits.UNLIMITED ? left : Math.max(0, own + left);
        });
    }

    private List<GroupCommand.Amounts> amounts(List<UnsettledDay> days, ToLongFunction<Budget> amount) {
        Map<GroupId, GroupCommand.Amounts> amounts = new HashMap<>();
        days.stream()
                .flatMap(day -> budgetsOver(day).stream())
                .distinct()
                .forEach(budget -> amounts.computeIfAbsent(
                                budget.group, group -> new GroupCommand.Amounts(group, new TreeMap<>()))
                        .nanoUsdBySpan()
                        .put(budget.span, amount.applyAsLong(budget)));
        return List.copyOf(amounts.values());
    }

    boolean hasStatementOver(UnsettledDay day) {
        return budgetsOver(day).stream().anyMatch(statedNanoUsd::containsKey);
    }

    /** Once all is charged, the budgets that leave a day less than its campaign's own do. */
    List<Budget> limiting(UnsettledDay day) {
        return budgetsOver(day).stream()
                .filter(budget ->
                        roomAfterwards.computeIfAbsent(budget, _ -> Math.max(0, left(budget))) < day.roomNanoUsd())
                .toList();
    }

    private List<Budget> budgetsOver(UnsettledDay day) {
        return day.groups().stream()
                .flatMap(group -> Stream.of(
                        new Budget(group, (int) day.spend().day().toEpochDay()),
                        new Budget(group, GroupBalance.LIFETIME)))
                .toList();
    }

    /** Negative after a cut. */
    private long left(Budget budget) {
        long left = statedNanoUsd.getOrDefault(
                budget,
                read(budget, _ -> true, book -> book.budgetNanoUsd(budget.span))
                        .reduce(recalledNanoUsd.getOrDefault(budget, Limits.UNLIMITED), Math::min));
        return left == Limits.UNLIMITED
                ? left
                : shards.all().stream()
                        .mapToLong(shard -> committedIn(shard, budget))
                        .reduce(left, (rest, committed) -> Math.max(-BEYOND_ANY_BUDGET, rest - committed));
    }

    /** A group's book forgets its members' final days, so their own lines are summed too. */
    private long committedIn(Shard shard, Budget budget) {
        long known = read(budget, shard::equals, book -> book.committedNanoUsd(budget.span))
                .sum();
        if (budget.span == GroupBalance.LIFETIME) {
            return known;
        }
        int keptDays = shard.read(books -> books.state().timeline().settings().historyDays());
        if (read(budget, shard::equals, GroupBook::today).anyMatch(today -> budget.span <= today - keptDays)) {
            // Those lines may have expired too, so nobody can tell that any money is left.
            return BEYOND_ANY_BUDGET;
        }
        long ofMembers = shard
                .read(books -> books.state().groups().membersOf(budget.group).stream()
                        .map(member -> member.terms().id())
                        .toList())
                .stream()
                .mapToLong(member -> committedBy(shard, member, budget))
                .reduce(0, (sum, next) -> Math.min(BEYOND_ANY_BUDGET, sum + next));
        return Math.max(known, ofMembers);
    }

    private static long committedBy(Shard shard, String member, Budget budget) {
        long chargedLater = shard.read(books -> books.reports().chargedLaterNanoUsd(member, budget.span));
        return shard.read(books -> books.reports()
                        .history(member)
                        .filter(_ -> budget.group.kind() == GroupId.Kind.ADVERTISER
                                || budget.span
                                        >= books.reports().orderOf(member).firstDay()))
                .flatMap(history -> history.spend(LocalDate.ofEpochDay(budget.span)))
                .map(day -> day.totals().chargedNanoUsd() + day.heldNanoUsd() + chargedLater)
                .orElse(0L);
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
