package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Scheduler;

/**
 * Times each cut, pause and stop from its arrival at a ledger node, throwing a {@link Violation}. An edit binds until its
 * node refuses it. If that node is killed or paused first, it binds only from an acknowledgement.
 */
final class CutChecks {
    private static final long CUT_MILLIS = 2_000;
    private static final long NEVER = Long.MAX_VALUE;

    private static final class Arrival {
        final LedgerNode node;
        final Command command;
        final @Nullable Campaign campaign;
        long bindsFromMillis;

        Arrival(LedgerNode node, Command command, @Nullable Campaign campaign, long nowMillis) {
            this.node = node;
            this.command = command;
            this.campaign = campaign;
            this.bindsFromMillis = nowMillis;
        }

        boolean allows(CampaignModel model, CampaignModel.DayModel day) {
            if (campaign == null) {
                return !((EditCommand.Switch) command).stopped();
            }
            Money total = campaign.totalBudget();
            return campaign.status() == Campaign.Status.ACTIVE
                    && day.chargedNanoUsd + day.atRiskNanoUsd
                            <= campaign.dailyBudget().nanoUsd()
                    && (total == null || model.lifetimeExposureNanoUsd() <= total.nanoUsd());
        }
    }

    private final Scheduler scheduler;
    private final Tally tally;
    private final Map<String, List<Arrival>> editsByCampaign = new HashMap<>();
    private final Map<Integer, List<Arrival>> switchesByShard = new HashMap<>();
    private final List<Arrival> unanswered = new ArrayList<>();

    CutChecks(Scheduler scheduler, Tally tally) {
        this.scheduler = scheduler;
        this.tally = tally;
    }

    void arrived(LedgerNode node, int shard, Command command, EditChecks edits) {
        Campaign campaign = command instanceof EditCommand.Edit edit ? edits.outcomeOf(edit) : null;
        var arrival = new Arrival(node, command, campaign, scheduler.millis());
        unanswered.add(arrival);
        if (edits.isSuperseded(command)) {
            // Such a repeat neither forbids nor allows anything.
            return;
        }
        (arrival.campaign == null
                        ? switchesByShard.computeIfAbsent(shard, _ -> new ArrayList<>())
                        : editsByCampaign.computeIfAbsent(arrival.campaign.id(), _ -> new ArrayList<>()))
                .add(arrival);
    }

    @SuppressWarnings("ReferenceEquality") // Equal edits are different calls.
    void answered(LedgerNode node, Command command, boolean acknowledged) {
        Arrival arrival = unanswered.stream()
                .filter(each -> each.node.equals(node) && each.command == command)
                .findFirst()
                .orElseThrow();
        unanswered.remove(arrival);
        arrival.bindsFromMillis = acknowledged ? Math.min(arrival.bindsFromMillis, scheduler.millis()) : NEVER;
        tally.add(Figure.EDITS_REFUSED, acknowledged ? 0 : 1);
    }

    void paused(Node node) {
        unanswered.stream().filter(each -> each.node.equals(node)).forEach(each -> each.bindsFromMillis = NEVER);
    }

    void ended(Node node) {
        paused(node);
        unanswered.removeIf(each -> each.node.equals(node));
    }

    /** Takes a bid that the day's figures already include. */
    void checkBid(CampaignModel campaign, CampaignModel.DayModel day) {
        check(editsByCampaign.getOrDefault(campaign.id, List.of()), campaign, day);
        check(switchesByShard.getOrDefault(campaign.shard, List.of()), campaign, day);
    }

    private void check(List<Arrival> oldestFirst, CampaignModel campaign, CampaignModel.DayModel day) {
        for (int i = oldestFirst.size() - 1; i >= 0 && !oldestFirst.get(i).allows(campaign, day); i--) {
            Arrival forbidding = oldestFirst.get(i);
            long lateMillis = scheduler.millis() - forbidding.bindsFromMillis;
            if (lateMillis > CUT_MILLIS) {
                throw new Violation(
                        "%s sent a bid %d ms after %s took the %s that forbids it (%s)",
                        campaign.id,
                        lateMillis,
                        forbidding.node,
                        forbidding.campaign == null ? "stop" : "edit",
                        unanswered.contains(forbidding) ? "not yet answered" : "acknowledged");
            }
            tally.add(Figure.WORST_CUT_MILLIS, lateMillis);
        }
    }
}
