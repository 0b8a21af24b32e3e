package org.tamberlane.simulator.check;

import java.time.LocalDate;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.campaign.Campaign;

/** What the exchange's books say of one campaign: plain sums over single bids, with no leases, totals or periods. */
final class CampaignModel {
    /** One budget day. */
    static final class DayModel {
        final Limit budget = new Limit();
        long chargedNanos;
        long writtenOffNanos;
        long wins;

        /** The reserved amounts of the bids whose win the exchange could still bill in time. */
        long atRiskNanos;

        /** Charged plus held, as the ledger last showed it. */
        long ledgerCommittedNanos;

        long endedMillis = Long.MAX_VALUE;
        boolean wasFinal;
    }

    final String id;
    final int shard;
    final Limit total = new Limit();

    /** 1 while the campaign may bid, and 0 while it is paused. */
    final Limit active = new Limit();

    final NavigableMap<Long, DayModel> days = new TreeMap<>();
    Campaign campaign;
    long ledgerCommittedNanos;

    CampaignModel(int shard, Campaign campaign) {
        this.id = campaign.id();
        this.shard = shard;
        this.campaign = campaign;
    }

    void edit(Campaign edited, long nowMillis) {
        campaign = edited;
        total.set(
                edited.totalBudget() == null
                        ? Long.MAX_VALUE
                        : edited.totalBudget().nanos(),
                nowMillis);
        active.set(edited.status() == Campaign.Status.ACTIVE ? 1 : 0, nowMillis);
        if (!days.isEmpty()) {
            days.lastEntry().getValue().budget.set(edited.dailyBudget().nanos(), nowMillis);
        }
    }

    void enter(long epochDay, long nowMillis) {
        if (!days.isEmpty()) {
            if (epochDay == days.lastKey()) {
                return;
            }
            if (epochDay < days.lastKey()) {
                throw new Violation("%s went back to %s", id, LocalDate.ofEpochDay(epochDay));
            }
            days.lastEntry().getValue().endedMillis = nowMillis;
        }
        var day = new DayModel();
        day.budget.set(campaign.dailyBudget().nanos(), nowMillis);
        days.put(epochDay, day);
    }

    DayModel day(long epochDay) {
        DayModel day = days.get(epochDay);
        if (day == null) {
            throw new Violation("%s never opened %s", id, LocalDate.ofEpochDay(epochDay));
        }
        return day;
    }

    long lifetimeExposureNanos() {
        return days.values().stream()
                .mapToLong(day -> day.chargedNanos + day.atRiskNanos)
                .sum();
    }
}
