package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.Row;

/** What a campaign's write must do for the sake of its order and its advertiser. */
final class Joinings {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(20);

    /** It changes nothing. Its embargo keeps any permit from outlasting the recalls that came before it. */
    static final GroupCommand BARRIER = new GroupCommand.Copy(List.of(), List.of());

    private record Standing(GroupBalance.Rounds rounds, boolean concernsOthers) {}

    private Joinings() {}

    /** Throws if the change breaks a rule of the campaign's groups, as far as this replica knows them. */
    static Change requireAllowed(Shard shard, Change change) {
        PackedCampaign before = change.before();
        if (before != null
                && GroupTable.keepsItsPlace(before.outline(), change.after().outline())) {
            return change;
        }
        shard.read(books -> books.state()
                        .groups()
                        .whyRefused(
                                before == null ? null : before.outline(),
                                change.after().outline()))
                .ifPresent(refusal -> {
                    throw refusal;
                });
        return change;
    }

    /**
     * The order that a stored campaign joins by this write, or may still be joining by an earlier one. A new campaign
     * brings no spend, and counts as none.
     */
    static Stream<GroupId> of(Shards shards, @Nullable Campaign before, @Nullable String order) {
        return Stream.ofNullable(order)
                .map(GroupId::order)
                .filter(id -> before != null && (before.order() == null || !isSettled(shards, id)));
    }

    /** The same for the rows of a bulk edit. Returns once the other shards allow for their spend, as after a cut. */
    static void await(Shards shards, List<Planned> rows) {
        record Move(@Nullable String from, @Nullable String to) {}
        Set<Move> seen = new HashSet<>();
        List<GroupId> orders = rows.stream()
                .filter(row -> row.before() != null
                        && seen.add(new Move(row.before().order(), row.after().order())))
                .flatMap(row -> of(shards, row.before(), row.after().order()))
                .toList();
        awaitInForce(shards, orders);
    }

    /** The same for rows that an earlier call has made. */
    static void awaitMade(Shards shards, List<Row> rows) {
        awaitInForce(
                shards,
                rows.stream()
                        .flatMap(row ->
                                Stream.ofNullable(row.json().path("order").textValue()))
                        .distinct()
                        .map(GroupId::order)
                        .filter(order -> !isSettled(shards, order))
                        .toList());
    }

    static void awaitInForce(Shards shards, List<GroupId> orders) {
        if (!orders.isEmpty() && shards.all().size() > 1) {
            awaitShares(shards, orders);
            shards.onEvery(shard -> shard.submit(BARRIER));
        }
    }

    /** Returns once every shard allows for the spend that these orders were brought. They may be embargoed, so it awaits no broken link. */
    static void awaitShares(Shards shards, List<GroupId> orders) {
        if (shards.all().size() == 1) {
            return;
        }
        shards.all().forEach(Shard::catchUpOrRefuse);
        long startNanos = System.nanoTime();
        for (GroupId order : orders) {
            // Later edits outdate the shares again, and are not this call's to wait for.
            long outdated = lastOutdated(standings(shards, order));
            while (!isSettled(standings(shards, order), outdated)) {
                if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                    throw new UnavailableException(
                            "the " + order + " has its new campaigns, but not every shard allows for their spend yet");
                }
                LockSupport.parkNanos(POLL.toNanos());
                shards.all().forEach(Shard::catchUpOrRefuse);
            }
        }
    }

    private static boolean isSettled(Shards shards, GroupId order) {
        List<Standing> standings = standings(shards, order);
        return shards.all().size() == 1 || isSettled(standings, lastOutdated(standings));
    }

    private static boolean isSettled(List<Standing> standings, long outdated) {
        return standings.stream().noneMatch(Standing::concernsOthers)
                || standings.stream().allMatch(each -> each.rounds.divided() > outdated);
    }

    private static long lastOutdated(List<Standing> standings) {
        return standings.stream()
                .mapToLong(each -> each.rounds.outdated())
                .max()
                .orElse(0);
    }

    /** In each shard where the order has a budget. */
    private static List<Standing> standings(Shards shards, GroupId order) {
        return shards.all().stream()
                .flatMap(shard -> shard
                        .read(books -> Optional.ofNullable(
                                        books.state().groups().get(order))
                                .filter(GroupBook::hasBudget)
                                .map(book -> new Standing(book.rounds(), book.concernsOtherShards())))
                        .stream())
                .toList();
    }
}
