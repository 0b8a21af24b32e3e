package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.tamberlane.escrow.Windows;

/**
 * Which accounts have money in each open settlement period, so that closing one visits only those. An account that has
 * settled stays listed, and its row may be another's by then, so each is asked again whether it is due.
 */
final class Periods {
    private static final int STEPS_PER_WINDOW = 60;

    private final Long2ObjectOpenHashMap<IntArrayList> accountsByPeriod = new Long2ObjectOpenHashMap<>();

    /** Those that a claim kept money in when they were last visited. */
    private final IntSet keeping = new IntOpenHashSet();

    private final Timeline timeline;
    private final Claimants claimants;
    private final Accounts accounts;

    Periods(Timeline timeline, Claimants claimants, Accounts accounts) {
        this.timeline = timeline;
        this.claimants = claimants;
        this.accounts = accounts;
    }

    /**
     * The period with which the money of a generation's bids in this one lapses. A long window's lapses in few steps, so
     * that its accounts are no larger than others.
     */
    static long lapsingWith(int generation, long period) {
        if (!Windows.isLong(generation)) {
            return period;
        }
        long step = Math.max(1, stepMillis(Windows.of(generation)) / Timeline.PERIOD_MILLIS);
        return Math.ceilDiv(period, step) * step;
    }

    static long stepMillis(int window) {
        return Windows.leadMillis(window) / STEPS_PER_WINDOW;
    }

    boolean isOpen(long stampMillis) {
        return timeline.isOpen(Timeline.periodOf(stampMillis));
    }

    /** Dates newly used money. */
    void use(int account, long stampMillis, long nanoUsd) {
        if (nanoUsd > 0) {
            long period = accounts.isLong(account)
                    ? lapsingWith(accounts.generation(account), Timeline.periodOf(stampMillis))
                    : timeline.periodOfUse(stampMillis);
            add(account, period, nanoUsd);
        }
    }

    /** Counts a bid's first notice in the period of its stamp, where its used money is or will be counted after it. */
    void resolve(int account, long stampMillis, long reservedNanoUsd) {
        long period = lapsingWith(accounts.generation(account), Timeline.periodOf(stampMillis));
        if (timeline.isOpen(period)) {
            add(account, period, -reservedNanoUsd);
        } else {
            accounts.addToClosedPeriods(account, -reservedNanoUsd);
        }
    }

    /**
     * A period with a longer window than the next takes no more bids. They may yet be reported under later stamps, so
     * all the money that they can have been made with waits for it, and that much less lapses before. A lease that has
     * been silent since an earlier period waits only for that.
     */
    void holdUntilClosing(int account, long ended) {
        long period = Math.min(ended, Timeline.periodOf(accounts.newestStampMillis(account)));
        long nanoUsd = accounts.unspentNanoUsd(account);
        for (int place = 0; place < accounts.periods.count(account); place++) {
            nanoUsd += accounts.periods.period(account, place) > period ? accounts.periods.nanoUsd(account, place) : 0;
        }
        if (nanoUsd > 0) {
            accounts.addToClosedPeriods(account, -nanoUsd);
            add(account, period, nanoUsd);
        }
    }

    /**
     * Money reported for a period that has closed lapses at once, or with the kept money if any claims stand. That is
     * checked against the claims at each closing, when any expire, and as each period begins, since none closes for a
     * while after the window has grown.
     */
    void closeDue(boolean reviewsClaims) {
        if (reviewsClaims) {
            int[] kept = keeping.toIntArray();
            keeping.clear();
            for (int account : kept) {
                if (accounts.keepsClaimedMoney(account)) {
                    close(account);
                }
            }
        }
        if (reviewsClaims || !claimants.any()) {
            for (long period : accountsByPeriod.keySet().toLongArray()) {
                if (!timeline.isOpen(period)) {
                    close(accountsByPeriod.remove(period));
                }
            }
        }
    }

    /** For how long the oldest claims have stood, if any money is being kept. */
    long keptForMillis() {
        return keeping.isEmpty()
                ? 0
                : (timeline.firstOpenPeriod() - claimants.oldestClaimedPeriod()) * Timeline.PERIOD_MILLIS;
    }

    /** Takes an account of a snapshot. */
    void load(int account) {
        for (int place = 0; place < accounts.periods.count(account); place++) {
            listed(accounts.periods.period(account, place)).add(account);
        }
        if (accounts.keepsClaimedMoney(account)) {
            keeping.add(account);
        }
    }

    private void close(IntArrayList due) {
        for (int from = 0; from < due.size(); from += Accounts.MOST_LOADED) {
            int to = Math.min(due.size(), from + Accounts.MOST_LOADED);
            accounts.loadWhole(due.elements(), from, to, true);
            for (int i = from; i < to; i++) {
                if (accounts.firstClosed(due.getInt(i), timeline) >= 0) {
                    close(due.getInt(i));
                }
            }
        }
    }

    private void close(int account) {
        accounts.closePeriods(account, timeline, claimants.any() ? claimants.claimedNanoUsd(accounts.id(account)) : 0);
        if (accounts.keepsClaimedMoney(account)) {
            keeping.add(account);
        }
    }

    private void add(int account, long period, long nanoUsd) {
        if (accounts.addToPeriod(account, period, nanoUsd)) {
            listed(period).add(account);
        }
    }

    private IntArrayList listed(long period) {
        IntArrayList listed = accountsByPeriod.get(period);
        if (listed == null) {
            listed = new IntArrayList();
            accountsByPeriod.put(period, listed);
        }
        return listed;
    }
}
