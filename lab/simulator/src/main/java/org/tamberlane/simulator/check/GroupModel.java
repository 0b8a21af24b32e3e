package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;

/** What an advertiser's or an order's manager has asked for and when, and what the exchange could bill its members. */
final class GroupModel {
    static final long NEVER = Long.MAX_VALUE;

    /** Some settings that were sent. */
    static final class Edit {
        final Group group;

        /** No bid that they forbid may leave after this. */
        long inForceMillis;

        Edit(Group group, long inForceMillis) {
            this.group = group;
            this.inForceMillis = inForceMillis;
        }
    }

    final GroupId id;

    /** Oldest first. Each names the version that it follows, so none commits after a later one has. */
    final List<Edit> edits = new ArrayList<>();

    /** From when each member's spend binds the others' bids, or {@link #NEVER} until every shard allows for it. */
    final Map<String, Long> countsFromMillis = new LinkedHashMap<>();

    private final NavigableMap<Long, Group> storedByVersion = new TreeMap<>();

    GroupModel(GroupId id) {
        this.id = id;
    }

    static long budgetNanoUsd(Group group, int span) {
        Money budget = span == GroupBalance.LIFETIME ? group.totalBudget() : group.dailyBudget();
        return budget == null ? Long.MAX_VALUE : budget.nanoUsd();
    }

    void noteStored(Group group) {
        storedByVersion.put(group.version(), group);
    }

    /** Whether a later version has removed this budget, so that a shard which has that one may have passed it. */
    boolean wasLiftedAfter(Group group, int span) {
        return storedByVersion.tailMap(group.version(), false).values().stream()
                .anyMatch(later -> budgetNanoUsd(later, span) == Long.MAX_VALUE);
    }

    /**
     * Throws unless some settings allow the bid that are no older than those in force.
     *
     * @param billable what a campaign's bids can cost on a day or in all, with this one
     */
    void checkBid(Bid bid, ToLongBiFunction<String, Integer> billable, long nowMillis, Tally tally) {
        long ofDay = sum(billable, bid.day(), nowMillis);
        long inAll = sum(billable, GroupBalance.LIFETIME, nowMillis);
        for (Edit edit : edits.reversed()) {
            Group group = edit.group;
            long left = Math.min(
                    budgetNanoUsd(group, bid.day()) - ofDay, budgetNanoUsd(group, GroupBalance.LIFETIME) - inAll);
            if (left >= 0
                    && group.status() == Campaign.Status.ACTIVE
                    && (group.startTime() == null
                            || bid.timeMillis() >= group.startTime().toEpochMilli())
                    && (group.endTime() == null
                            || bid.timeMillis() < group.endTime().toEpochMilli())) {
                tally.add(Tally.Figure.BIDS_NEAR_A_GROUPS_BUDGET, left < 3 * bid.reservedNanoUsd() ? 1 : 0);
                return;
            }
            if (nowMillis > edit.inForceMillis) {
                throw new Violation(
                        "a bid of %d took the %s to %d on its day and %d in all, %d ms after this had to be in force: %s",
                        bid.reservedNanoUsd(), id, ofDay, inAll, nowMillis - edit.inForceMillis, group);
            }
        }
    }

    private long sum(ToLongBiFunction<String, Integer> billable, int span, long nowMillis) {
        return countsFromMillis.entrySet().stream()
                .filter(member -> member.getValue() <= nowMillis)
                .mapToLong(member -> billable.applyAsLong(member.getKey(), span))
                .sum();
    }
}
