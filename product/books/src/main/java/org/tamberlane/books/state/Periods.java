package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.escrow.message.Bid;

/** Which accounts have money in each open settlement period, so that closing one visits only those. */
final class Periods {
    private final NavigableMap<Long, List<LedgerAccount>> accountsByPeriod = new TreeMap<>();
    /** Those that a claim kept money in when they were last visited. */
    private final Set<LedgerAccount> keeping = new LinkedHashSet<>();

    private final Timeline timeline;
    private final Claimants claimants;

    Periods(Timeline timeline, Claimants claimants) {
        this.timeline = timeline;
        this.claimants = claimants;
    }

    boolean isOpen(long stampMillis) {
        return timeline.isOpen(Timeline.periodOf(stampMillis));
    }

    void use(LedgerAccount account, long stampMillis, long nanoUsd) {
        long period = timeline.periodOfUse(stampMillis);
        if (account.use(period, nanoUsd)) {
            enter(account, period);
        }
    }

    /** Counts a bid's first notice in the period of its stamp, where its used money is or will be counted after it. */
    void resolve(LedgerAccount account, Bid bid) {
        long period = Timeline.periodOf(bid.stampMillis());
        if (!timeline.isOpen(period)) {
            account.resolveKept(bid.reservedNanoUsd());
        } else if (account.resolve(period, bid.reservedNanoUsd())) {
            enter(account, period);
        }
    }

    /** See {@link LedgerAccount#holdUntilClosing}. A lease that has been silent since an earlier period waits only for that. */
    void holdUntilClosing(LedgerAccount account, long ended) {
        long period = Math.min(ended, Timeline.periodOf(account.lease().lease.newestStampMillis()));
        if (account.holdUntilClosing(period)) {
            enter(account, period);
        }
    }

    /**
     * Money reported for a period that has closed lapses at once, or with the kept money if any claims stand. That is
     * checked against the claims at each closing, and as each period begins, since none closes for a while after the
     * window has grown.
     */
    void closeDue(boolean closing, boolean periodBegan) {
        if (closing || periodBegan) {
            List<LedgerAccount> visited = new ArrayList<>(keeping);
            visited.addAll(takeDue());
            keeping.clear();
            for (LedgerAccount account : visited) {
                account.closePeriods(timeline, claimants.claimedNanoUsd(account));
                if (account.keepsClaimedMoney()) {
                    keeping.add(account);
                }
            }
        } else if (!claimants.any()) {
            takeDue().forEach(account -> account.closePeriods(timeline, 0));
        }
    }

    private List<LedgerAccount> takeDue() {
        List<LedgerAccount> due = new ArrayList<>();
        long bound = timeline.closesAhead() ? Long.MAX_VALUE : timeline.firstOpenPeriod();
        accountsByPeriod.headMap(bound).entrySet().removeIf(each -> {
            boolean closed = !timeline.isOpen(each.getKey());
            due.addAll(closed ? each.getValue() : List.of());
            return closed;
        });
        return due;
    }

    /** For how long the oldest claims have stood, if any money is being kept. */
    long keptForMillis() {
        return keeping.isEmpty() ? 0 : (timeline.firstOpenPeriod() - claimants.oldestPeriod()) * Timeline.PERIOD_MILLIS;
    }

    /** Takes an account of a snapshot. */
    void load(LedgerAccount account) {
        account.forEachOpenPeriod(period -> enter(account, period));
        if (account.keepsClaimedMoney()) {
            keeping.add(account);
        }
    }

    private void enter(LedgerAccount account, long period) {
        accountsByPeriod.computeIfAbsent(period, _ -> new ArrayList<>()).add(account);
    }
}
