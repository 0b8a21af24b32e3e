package org.tamberlane.audit.reference;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The ideal that leasing is measured against: one counter for each campaign, consulted with no latency. Like the
 * product, it holds each bid's price until the outcome is known. Campaigns are numbered from zero, money is in
 * nano-dollars, and time is in any one unit. It owns no clock and is not thread-safe.
 */
public final class CentralCounter {
    private record Outcome(long time, int campaign, int day, long price, long cost) {}

    private final long[] budgets;
    private final long[] free;
    private final long[] held;
    private final long[] charged;
    private final int[] days;
    private final PriorityQueue<Outcome> pending = new PriorityQueue<>(Comparator.comparingLong(Outcome::time));

    public CentralCounter(long[] dailyBudgets) {
        budgets = dailyBudgets.clone();
        free = dailyBudgets.clone();
        held = new long[budgets.length];
        charged = new long[budgets.length];
        days = new int[budgets.length];
    }

    public void setBudget(int campaign, long dailyBudget) {
        free[campaign] += dailyBudget - budgets[campaign];
        budgets[campaign] = dailyBudget;
    }

    /** Bids that still await an outcome stay with the day in which they were made. */
    public void startDay(int campaign) {
        days[campaign]++;
        free[campaign] = budgets[campaign];
        held[campaign] = 0;
    }

    public boolean covers(int campaign, long price) {
        return price <= free[campaign];
    }

    /**
     * Holds a bid's price until {@code outcomeTime}, which is that of its first notice or else the end of its window,
     * and then charges {@code cost}: zero for a loss.
     */
    public void bid(int campaign, long price, long outcomeTime, long cost) {
        if (!covers(campaign, price)) {
            throw new IllegalStateException("campaign " + campaign + " cannot cover the bid");
        }
        free[campaign] -= price;
        held[campaign] += price;
        pending.add(new Outcome(outcomeTime, campaign, days[campaign], price, Math.min(cost, price)));
    }

    /** Settles every bid whose outcome is known by then. */
    public void advanceTo(long time) {
        while (!pending.isEmpty() && pending.peek().time() <= time) {
            Outcome outcome = pending.remove();
            int campaign = outcome.campaign();
            charged[campaign] += outcome.cost();
            if (outcome.day() == days[campaign]) {
                held[campaign] -= outcome.price();
                free[campaign] += outcome.price() - outcome.cost();
            }
        }
    }

    public long chargedToday(int campaign) {
        return budgets[campaign] - free[campaign] - held[campaign];
    }

    public long heldToday(int campaign) {
        return held[campaign];
    }

    /** Over all days. */
    public long charged(int campaign) {
        return charged[campaign];
    }
}
