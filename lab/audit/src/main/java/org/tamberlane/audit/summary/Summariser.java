package org.tamberlane.audit.summary;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.audit.witness.Events;

/** Keeps the exchange's books for one run, taking bids in any order and keeping nothing for an ordinary one. */
public final class Summariser {
    /** The ledger learns of midnight from clocks logged each second, and holders from their next permit. */
    private static final long MIDNIGHT_DOUBT = 5 * SECOND;

    /** A campaign's day, less the moments at each end whose bids could belong to the next or the one before. */
    private record SureDay(long from, long to, Account account, List<Account> groups) {
        boolean contains(Settlement bid) {
            return bid.asked() >= from && bid.received() < to;
        }
    }

    private final Run run;
    private final Events events;
    private final Detail detail;
    private final Set<String> editedCampaigns;
    private final Map<String, SureDay> latestDayByCampaign = new HashMap<>();
    private final Map<CampaignDay, Account> accounts = new HashMap<>();
    private final Map<CampaignDay, Account> groups = new HashMap<>();
    private final List<ListedWin> listedWins = new ArrayList<>();

    public Summariser(Run run, Events events, Detail detail) {
        this.run = run;
        this.events = events;
        this.detail = detail;
        editedCampaigns = events.edits().stream().map(Edit::campaign).collect(Collectors.toSet());
    }

    public void add(Settlement bid, Terms campaign) {
        SureDay day = latestDayByCampaign.get(campaign.id());
        if (day == null || !day.contains(bid)) {
            day = dayOf(bid, campaign);
            latestDayByCampaign.put(campaign.id(), day);
        }
        Account account = day.account();
        account.bidMoney += bid.reservedWithFees();
        account.longestWindowNanos = Math.max(account.longestWindowNanos, bid.statedWindowNanos());
        if (day.contains(bid)) {
            expose(bid, account);
            day.groups().forEach(group -> expose(bid, group));
        }
        if (!bid.won()) {
            return;
        }
        boolean plain = day.contains(bid) && bid.mustBeCharged(run.windowNanos()) && bid.refusal() == 0;
        if (plain && listedWins.size() >= detail.plainWinsListed()) {
            account.unlistedWins = account.unlistedWins.plus(WinDigest.of(
                    bid.bidId(), bid.cost(), bid.chargeableWithFees(), bid.chargeableWithFees() - bid.chargeable()));
        } else {
            listedWins.add(new ListedWin(bid, day.contains(bid) ? account.campaignDay.day() : null));
        }
    }

    public Summary finish(Answers answers, long end) {
        return new Summary(
                Summary.VERSION,
                List.of(run),
                end,
                events,
                answers,
                List.copyOf(accounts.values()),
                List.copyOf(groups.values()),
                listedWins,
                Gaps.NONE);
    }

    /** Counts money for the shortest time that the exchange can be sure of, so that no excess is invented. */
    private void expose(Settlement bid, Account account) {
        Exposure exposure = account.exposure;
        long windowEnd = bid.asked() + bid.windowNanos(run.windowNanos());
        long outcome = Math.max(bid.received(), Math.min(windowEnd, Math.min(bid.lossSent(), bid.winSent())));
        exposure.addBid(bid.asked(), bid.received(), bid.reservedWithFees());
        exposure.change(outcome, -bid.reservedWithFees());
        if (bid.winSent() <= windowEnd && !bid.wonAfterLoss()) {
            exposure.change(outcome, bid.chargeableWithFees());
            if (!bid.mustBeCharged(run.windowNanos())) {
                exposure.change(Math.max(outcome, windowEnd), -bid.chargeableWithFees());
            }
        }
        boolean edited = editedCampaigns.contains(account.campaignDay.campaign());
        exposure.limitTo(edited ? Detail.STEPS_PER_EDITED_CAMPAIGN : detail.stepsPerCampaign());
    }

    private SureDay dayOf(Settlement bid, Terms campaign) {
        LocalDate day = campaign.dayAt(bid.asked());
        Account account = accounts.computeIfAbsent(
                new CampaignDay(campaign.id(), day.toString()),
                key -> new Account(key, campaign.dailyBudget(), campaign.totalBudget(), campaign.active()));
        List<Account> itsGroups = campaign.groups().stream()
                .map(group -> groups.computeIfAbsent(
                        new CampaignDay(group.name(), day.toString()),
                        key -> new Account(key, group.dailyBudget(), group.totalBudget(), group.active())))
                .toList();
        itsGroups.forEach(group -> group.members.add(campaign.id()));
        return new SureDay(
                campaign.startOfDayNanos(day) + MIDNIGHT_DOUBT,
                campaign.startOfDayNanos(day.plusDays(1)) - MIDNIGHT_DOUBT,
                account,
                itsGroups);
    }
}
