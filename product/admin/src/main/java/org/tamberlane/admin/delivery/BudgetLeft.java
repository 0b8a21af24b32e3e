package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.state.Budget;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/**
 * What remains of one of the budgets over a campaign, in all shards. Amounts are nano-dollars.
 *
 * @param group whose budget it is, or null for the campaign's own
 * @param unspent what no win has taken
 * @param unbid the part of that which no open bid holds
 * @param unleased the part of that which no region holds
 */
record BudgetLeft(@Nullable GroupId group, boolean isDaily, long amount, long unspent, long unbid, long unleased) {

    /** The campaign's own come first. */
    static List<BudgetLeft> over(Situation situation, Shards shards) {
        Campaign campaign = situation.campaign();
        int day = (int) situation.standing().day().toEpochDay();
        List<BudgetLeft> all = new ArrayList<>();
        whole(null, campaign.dailyBudget(), campaign.totalBudget())
                .forEach(own -> all.add(shards.of(campaign.id())
                        .read(books -> own.less(
                                Stream.ofNullable(books.state().campaignsById().get(campaign.id()))
                                        .toList(),
                                day))));
        all.addAll(new OfGroups(shards).over(situation));
        return all;
    }

    /** Reads each group's budgets once, however many of its campaigns ask. */
    static final class OfGroups {
        private final Shards shards;
        private final Map<Map.Entry<GroupId, Integer>, List<BudgetLeft>> known = new HashMap<>();

        OfGroups(Shards shards) {
            this.shards = shards;
        }

        List<BudgetLeft> over(Situation situation) {
            int day = (int) situation.standing().day().toEpochDay();
            return situation.groups().stream()
                    .flatMap(group -> known.computeIfAbsent(Map.entry(group.id(), day), _ -> read(group, day)).stream())
                    .toList();
        }

        private List<BudgetLeft> read(Group group, int day) {
            List<BudgetLeft> all = new ArrayList<>(whole(group.id(), dailyBudget(group, day), group.totalBudget()));
            shards.all()
                    .forEach(shard -> all.replaceAll(left ->
                            shard.read(books -> left.less(books.state().groups().membersOf(group.id()), day))));
            return all;
        }

        /** A date that the group has ended in another zone may have less than its settings say. */
        private @Nullable Money dailyBudget(Group group, int day) {
            long ofDay = shards.all().getFirst().read(books -> {
                GroupBook book = books.state().groups().get(group.id());
                return book == null ? Limits.UNLIMITED : book.budgetNanoUsd(day);
            });
            Money set = group.dailyBudget();
            return ofDay < (set == null ? Limits.UNLIMITED : set.nanoUsd()) ? new Money(ofDay) : set;
        }
    }

    /** What the campaign could still be granted. A shard's share of a group's budget is no limit, since shares follow the need. */
    static long freeNanoUsd(Situation situation, List<BudgetLeft> budgets) {
        long inShard = situation.standing().freeNanoUsd();
        OptionalLong ofGroups = budgets.stream()
                .filter(budget -> budget.group != null)
                .mapToLong(BudgetLeft::unleased)
                .min();
        return ofGroups.isEmpty() || !situation.waitingGroups().isEmpty()
                ? inShard
                : Math.max(inShard, Math.min(situation.ownFreeNanoUsd(), ofGroups.getAsLong()));
    }

    String field() {
        return isDaily ? "daily_budget" : "total_budget";
    }

    void writeTo(ObjectNode json, String campaign) {
        json.put("of", group == null ? "campaign" : Json.name(group.kind()))
                .put("id", group == null ? campaign : group.name())
                .put("field", field())
                .put("amount", Money.format(amount))
                .put("left", Money.format(unbid));
    }

    private static List<BudgetLeft> whole(@Nullable GroupId group, @Nullable Money daily, @Nullable Money total) {
        return Stream.of(true, false)
                .flatMap(isDaily -> Stream.ofNullable(isDaily ? daily : total)
                        .map(Money::nanoUsd)
                        .map(amount -> new BudgetLeft(group, isDaily, amount, amount, amount, amount)))
                .toList();
    }

    private BudgetLeft less(List<CampaignBook> campaigns, int epochDay) {
        long stillUnspent = unspent;
        long stillUnbid = unbid;
        long stillUnleased = unleased;
        for (CampaignBook book : campaigns) {
            Budget budget = book.budget();
            long billed = isDaily ? 0 : budget.lifetimeChargedNanoUsd() + budget.lifetimeLateWriteOffsNanoUsd();
            long held = isDaily ? 0 : budget.lifetimeCommittedNanoUsd() - budget.lifetimeChargedNanoUsd();
            for (Day day : book.recentDays()) {
                if (isDaily && day.epochDay() == epochDay) {
                    billed = day.chargedNanoUsd() + budget.lateWriteOffsNanoUsd(day);
                    held = day.heldNanoUsd();
                }
            }
            stillUnspent = Math.max(0, stillUnspent - billed);
            stillUnbid = Math.max(0, stillUnbid - billed - Math.max(0, held - book.leasedNanoUsd()));
            stillUnleased = Math.max(0, stillUnleased - billed - held);
        }
        return new BudgetLeft(group, isDaily, amount, stillUnspent, stillUnbid, stillUnleased);
    }
}
