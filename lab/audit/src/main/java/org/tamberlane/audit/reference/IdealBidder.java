package org.tamberlane.audit.reference;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.exchange.workload.Outcome;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/**
 * Bids from a {@link CentralCounter} in a workload's auctions. Campaigns are known by their place in a list that has
 * the dearest first, times are wall times in nanoseconds, and the whole run counts as one day.
 *
 * <p>A paced campaign bids while its expected spend is within its {@link Pace}.
 * Where a bid's price decides whether it wins, the outcomes of open bids are taken as known.
 */
public final class IdealBidder {
    private final long windowNanos;
    private final long graceNanos;
    private final CentralCounter counter;
    private final long[] prices;
    private final long[] budgets;
    private final long[] bids;
    private final long[] spend;

    /** Null for a campaign that is not paced. */
    private final @Nullable Pace[] paces;

    /** @param graceNanos how long after its window a lost bid's money is still held */
    public IdealBidder(List<Terms> campaigns, long startNanos, long windowNanos, long graceNanos) {
        this.graceNanos = graceNanos;
        int count = campaigns.size();
        this.windowNanos = windowNanos;
        counter = new CentralCounter(new long[count]);
        prices = campaigns.stream().mapToLong(Terms::bidCost).toArray();
        budgets = new long[count];
        bids = new long[count];
        spend = new long[count];
        paces = new Pace[count];
        Map<BiddingHours.Schedule, BiddingHours> hours = new HashMap<>();
        for (int place = 0; place < count; place++) {
            Terms campaign = campaigns.get(place);
            paces[place] = campaign.isPaced() ? new Pace(campaign, startNanos, windowNanos, hours) : null;
        }
    }

    /** What was left at the start. */
    public void setBudget(int place, long nanoUsd) {
        counter.setBudget(place, nanoUsd);
        budgets[place] = nanoUsd;
    }

    public void advanceTo(long now) {
        counter.advanceTo(now);
    }

    public boolean hasMoney(int place) {
        return counter.covers(place, prices[place]);
    }

    public boolean isAheadOfPlan(int place, Workload workload, long now) {
        Pace pace = paces[place];
        if (pace == null) {
            return false;
        }
        double expected = workload.spec().field() != null
                ? (double) spend[place]
                : counter.chargedToday(place) + workload.spec().winShare() * counter.heldToday(place);
        return expected > prices[place] + pace.plannedNanoUsd(budgets[place], now);
    }

    /** How far so much spend is ahead of the campaign's plan, as a share of its budget. Zero if it is not paced. */
    public double lead(int place, long spendNanoUsd, long now) {
        Pace pace = paces[place];
        return pace == null || budgets[place] <= 0
                ? 0
                : ((double) spendNanoUsd - Math.max(0, pace.plannedNanoUsd(budgets[place], now)))
                        / (double) budgets[place];
    }

    public void bid(int place, Workload workload, Request request, int slot, long now) {
        long price = prices[place];
        Outcome outcome = workload.outcome(request, slot, price);
        long window = Math.max(windowNanos, workload.windowSeconds(request) * 1_000_000_000L);
        long wait = outcome.won() || request.finalLosses()
                ? Math.min(window, workload.noticeDelayMillis(request, outcome, now / 1_000_000) * 1_000_000L)
                : window;
        long cost = outcome.won() ? outcome.clearingNanoUsd(price) : 0;
        counter.bid(place, price, now + wait + (wait < window ? 0 : graceNanos), cost);
        bids[place]++;
        Pace pace = paces[place];
        if (pace != null) {
            pace.count(wait < window, cost);
        }
        spend[place] += cost;
    }

    public long bids(int place) {
        return bids[place];
    }

    /** With the wins whose notices are yet to come. */
    public long spend(int place) {
        return spend[place];
    }

    public long held(int place) {
        return counter.heldToday(place);
    }
}
