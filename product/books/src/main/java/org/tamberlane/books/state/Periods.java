package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;

/**
 * Which accounts have money in each open settlement period, so that closing one visits only those. An account that has
 * settled stays listed, and its row may be another's by then, so each is asked again whether it is due.
 */
final class Periods {
    private static final int STEPS_PER_WINDOW = 60;

    private final Long2ObjectOpenHashMap<IntArrayList> accountsByPeriod = new Long2ObjectOpenHashMap<>();

    /** Those whose money in a closed period awaits a {@link Shortenings second closing}, by its time. */
    private final Long2ObjectSortedMap<IntArrayList> accountsBySecondClosing = new Long2ObjectAVLTreeMap<>();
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

    /** The period with which the money of a generation's bid under a permit with this stamp lapses. */
    static long lastUnder(int generation, long permitStampMillis) {
        return lapsingWith(generation, Timeline.periodOf(Windows.stampMillis(generation, permitStampMillis)));
    }

    static long stepMillis(int window) {
        return Windows.leadMillis(window) / STEPS_PER_WINDOW;
    }

    boolean isOpen(NoticeFields bid) {
        return timeline.isOpen(bid.generation(), Timeline.periodOf(bid.stampMillis()));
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
        if (timeline.isOpen(accounts.generation(account), period)) {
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
        long lastBidMillis =
                Math.min((ended + 1) * Timeline.PERIOD_MILLIS - 1, accounts.lease(account).newestStampMillis);
        long period = timeline.format() >= Format.LONG_BIDS_KEEP_WINDOW
                ? lastUnder(accounts.generation(account), lastBidMillis)
                : Math.min(ended, Timeline.periodOf(accounts.newestStampMillis(account)));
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
                    IntArrayList due = accountsByPeriod.remove(period);
                    awaitSecondClosing(due, period);
                    close(due);
                }
            }
            while (!accountsBySecondClosing.isEmpty()
                    && accountsBySecondClosing.firstLongKey() <= timeline.secondClosedMillis()) {
                close(accountsBySecondClosing.remove(accountsBySecondClosing.firstLongKey()));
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

    private void awaitSecondClosing(IntArrayList due, long period) {
        for (int i = 0; i < due.size() && period >= timeline.firstOpenPeriod(); i++) {
            long closingMillis = timeline.shortenings.closingMillis(accounts.generation(due.getInt(i)), period);
            if (closingMillis > timeline.secondClosedMillis()) {
                accountsBySecondClosing
                        .computeIfAbsent(closingMillis, _ -> new IntArrayList())
                        .add(due.getInt(i));
            }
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
