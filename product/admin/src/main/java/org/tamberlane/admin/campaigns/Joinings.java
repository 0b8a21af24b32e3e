package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;

/** What a campaign's write must do for the sake of its order and its advertiser. */
final class Joinings {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(20);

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

    /** The order that a stored campaign joins by this change, if any. A new campaign brings no spend, and counts as none. */
    static Stream<GroupId> of(@Nullable Campaign before, Campaign after) {
        return before != null && before.order() == null
                ? Stream.ofNullable(after.order()).map(GroupId::order)
                : Stream.of();
    }

    /** Returns once the other shards allow for the spend that these orders were brought, so that it acts as a cut would. */
    static void await(Shards shards, List<GroupId> orders) {
        if (orders.isEmpty() || shards.all().size() == 1) {
            return;
        }
        shards.all().forEach(Shard::catchUp);
        long startNanos = System.nanoTime();
        for (GroupId order : orders) {
            while (!isSettled(shards, order)) {
                if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                    throw new UnavailableException(
                            "the " + order + " has its new campaigns, but not every shard allows for their spend yet");
                }
                LockSupport.parkNanos(POLL.toNanos());
                shards.all().forEach(Shard::catchUp);
            }
        }
        // It changes nothing. Its embargo keeps any permit from outlasting the recalls that came before it.
        shards.onEvery(shard -> shard.submit(new GroupCommand.Copy(List.of(), List.of())));
    }

    private static boolean isSettled(Shards shards, GroupId order) {
        List<GroupBalance.Rounds> rounds = shards.all().stream()
                .flatMap(shard -> shard
                        .read(books -> Optional.ofNullable(
                                        books.state().groups().get(order))
                                .filter(GroupBook::hasBudget)
                                .map(GroupBook::rounds))
                        .stream())
                .toList();
        return rounds.isEmpty() || ShareRound.isSettled(rounds);
    }
}
