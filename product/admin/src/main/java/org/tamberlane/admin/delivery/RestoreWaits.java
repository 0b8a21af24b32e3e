package org.tamberlane.admin.delivery;

import java.util.function.Predicate;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.GroupId;

/**
 * What a campaign's money waits for after a restore. Its shard knows only that one of its groups waits, and the reason
 * is in the shard of the member that causes it.
 *
 * @param forLostBids the wins of bids that were open then
 * @param forMidnight since the restore lost a move east, and today's budget was bid under the next date
 */
record RestoreWaits(boolean forLostBids, boolean forMidnight) {
    static RestoreWaits of(Situation situation, Shards shards) {
        boolean forLostBids = situation.awaitsRestoredBids();
        boolean forMidnight = situation.standing().limitedByOtherDates();
        for (GroupId group : situation.waitingGroups()) {
            boolean lostMove = inAnyShard(shards, group, GroupBook::isLimitedByOtherDates);
            forMidnight |= lostMove;
            forLostBids |= !lostMove || inAnyShard(shards, group, GroupBook::hasWaitingMember);
        }
        return new RestoreWaits(forLostBids, forMidnight);
    }

    private static boolean inAnyShard(Shards shards, GroupId group, Predicate<GroupBook> test) {
        return shards.all().stream()
                .anyMatch(shard -> shard.read(books -> {
                    GroupBook book = books.state().groups().get(group);
                    return book != null && test.test(book);
                }));
    }
}
