package org.tamberlane.simulator.check;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.Books;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;

/** What the exchange's books say of one campaign: plain sums over single bids, with no leases, totals or periods. */
final class CampaignModel {
    /** One budget day. */
    static final class DayModel {
        final Limit budget = new Limit();
        /** Its own wins, and what its line shows for final days unless that is a credit. */
        long chargedNanoUsd;

        /** What this day's line shows as charged to final days, less what it credits them. */
        long chargedEarlierNanoUsd;
        /** The same by the day that pays. */
        long chargedLaterNanoUsd;

        long feesNanoUsd;
        long writtenOffNanoUsd;
        long lateWriteOffsNanoUsd;
        long wins;

        /** The reserved amounts of the bids whose win the exchange could still bill in time. */
        long atRiskNanoUsd;

        /** The same, by the broker's lease that the bids name, so that one's money can't cover for another's. */
        final Map<Long, Long> atRiskNanoUsdByLease = new TreeMap<>();

        /** Charged plus held, as the ledger last showed it. */
        long ledgerCommittedNanoUsd;

        long ledgerHeldNanoUsd;

        /** What the entry being looked at has charged so far. */
        long newlyChargedNanoUsd;

        /** What its corrections have taken back, which may be held again. */
        long newlyRefundedNanoUsd;

        /** The wall time that its listing gives as its end, or zero, and since when it has given that. */
        long listedEndWallMillis;

        long endListedMillis;
        long endedMillis = Long.MAX_VALUE;
        boolean wasFinal;

        long leftAtEndNanoUsd() {
            return budget.nanoUsd() - (shownNanoUsd() - chargedEarlierNanoUsd) - chargedLaterNanoUsd;
        }

        /** What its line must show as charged. */
        long shownNanoUsd() {
            return chargedNanoUsd + Math.min(0, chargedEarlierNanoUsd);
        }

        void risk(Bid bid, long nanoUsd) {
            atRiskNanoUsd += nanoUsd;
            atRiskNanoUsdByLease.merge(
                    bid.brokerLease(), nanoUsd, (before, more) -> before + more == 0 ? null : before + more);
        }
    }

    final String id;
    final int shard;
    final Limit total = new Limit();
    final Limit price = new Limit();

    /** 1 while the campaign may bid, and 0 while it is paused. */
    final Limit active = new Limit();

    /** For each of the fees that it has had, 1 while those are in force. */
    final Map<Long, Limit> fees = new HashMap<>();

    final NavigableMap<Long, DayModel> days = new TreeMap<>();
    Campaign campaign;
    long ledgerCommittedNanoUsd;
    long ledgerHeldNanoUsd;

    /** The bids whose win was refused, and is not on record. */
    long refusedWins;

    /** The late write-offs that a later line has charged, which count against the total budget no more. */
    long repaidNanoUsd;

    private long today;
    private boolean hasWaitingBudget;

    /** The daily budget in force, which a campaign that is made in doubt lacks. */
    private long dailyNanoUsd;

    CampaignModel(int shard, Campaign campaign) {
        this.id = campaign.id();
        this.shard = shard;
        this.campaign = campaign;
    }

    void edit(Campaign edited, long nowMillis) {
        campaign = edited;
        price.set(edited.offer().bidCostNanoUsd(), nowMillis);
        long inForce = edited.offer().pricing().fees().packed();
        fees.computeIfAbsent(inForce, _ -> new Limit());
        fees.forEach((terms, limit) -> limit.set(terms == inForce ? 1 : 0, nowMillis));
        total.set(
                edited.totalBudget() == null
                        ? Long.MAX_VALUE
                        : edited.totalBudget().nanoUsd(),
                nowMillis);
        active.set(edited.status() == Campaign.Status.ACTIVE ? 1 : 0, nowMillis);
        hasWaitingBudget = true;
    }

    /** A new daily budget holds from today on. It waits for as long as the ledger doubts its date. */
    void applyDailyBudget(Books books, long nowMillis) {
        if (hasWaitingBudget && !books.state().timeline().doubtsDate()) {
            hasWaitingBudget = false;
            dailyNanoUsd = campaign.dailyBudget().nanoUsd();
            days.tailMap((long) book(books).today().epochDay())
                    .values()
                    .forEach(day -> day.budget.set(dailyNanoUsd, nowMillis));
        }
    }

    /** The ledger has a budget for this date, which may be tomorrow's. */
    void open(long epochDay, long nowMillis) {
        days.computeIfAbsent(epochDay, _ -> {
            var day = new DayModel();
            day.budget.set(dailyNanoUsd, nowMillis);
            return day;
        });
    }

    void enter(long epochDay, long nowMillis) {
        if (epochDay < today) {
            throw new Violation("%s went back to %s", id, LocalDate.ofEpochDay(epochDay));
        }
        days.subMap(today, epochDay).values().forEach(ended -> ended.endedMillis = nowMillis);
        today = epochDay;
    }

    DayModel day(long epochDay) {
        DayModel day = days.get(epochDay);
        if (day == null) {
            throw new Violation("%s never opened %s", id, LocalDate.ofEpochDay(epochDay));
        }
        return day;
    }

    SortedMap<Long, DayModel> daysBegun() {
        return days.headMap(today, true);
    }

    void charge(DayModel day, long nanoUsd) {
        day.chargedNanoUsd += nanoUsd;
        day.newlyChargedNanoUsd += Math.max(0, nanoUsd);
        day.newlyRefundedNanoUsd += Math.max(0, -nanoUsd);
    }

    void chargeFinal(DayModel paying, DayModel showing, long nanoUsd) {
        if (nanoUsd > Math.max(0, paying.leftAtEndNanoUsd())) {
            throw new Violation("%s charged a final day %d, which left %d", id, nanoUsd, paying.leftAtEndNanoUsd());
        }
        paying.chargedLaterNanoUsd += nanoUsd;
        showing.chargedNanoUsd -= Math.max(0, showing.chargedEarlierNanoUsd);
        showing.chargedEarlierNanoUsd += nanoUsd;
        showing.chargedNanoUsd += Math.max(0, showing.chargedEarlierNanoUsd);
        showing.newlyChargedNanoUsd += Math.max(0, nanoUsd);
        showing.newlyRefundedNanoUsd += Math.max(0, -nanoUsd);
    }

    /** The least that is free of a day's money in mid-entry, where grants follow notices. */
    long surelyFreeNanoUsd(DayModel day) {
        long newlyCharged = days.values().stream()
                .mapToLong(each -> each.newlyChargedNanoUsd)
                .sum();
        return Math.min(day.budget.nanoUsd() - day.ledgerCommittedNanoUsd, total.nanoUsd() - ledgerCommittedNanoUsd)
                - newlyCharged;
    }

    CampaignBook book(Books books) {
        return Objects.requireNonNull(books.state().campaignsById().get(id));
    }

    long lifetimeExposureNanoUsd() {
        return days.values().stream()
                .mapToLong(day -> day.shownNanoUsd() + day.atRiskNanoUsd)
                .sum();
    }
}
