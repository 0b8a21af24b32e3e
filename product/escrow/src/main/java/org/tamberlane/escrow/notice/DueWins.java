package org.tamberlane.escrow.notice;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidNames;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.NoticeCursor;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.PackedNotices;

/** One count, by taker, of the uncommitted wins up to some stamp. */
final class DueWins {
    /** Periods close in steps, and a stamp is ahead of ledger time. */
    private static final long CLOSING_MARGIN_MILLIS = 10_000;

    /** That of the ledger's periods. */
    private static final long PERIOD_MILLIS = 5_000;

    /**
     * What some wins have reserved, and which they are.
     *
     * @param openByAccount the parts of some accounts' amounts that lie in open periods, by the start of each
     */
    record Due(
            Map<AccountId, Long> nanoUsdByAccount,
            Map<AccountId, List<Win>> winsByAccount,
            Map<AccountId, Long2LongSortedMap> openByAccount) {
        static final Due NONE = new Due(Map.of(), Map.of(), Map.of());
    }

    /** The repeats of a notice count once. Of its stamp, only the start of the period matters. */
    record Win(long taker, long lease, int thread, long number, long periodMillis, long reservedNanoUsd) {
        /** The one in which names are shortest. */
        static final Comparator<Win> ORDER = Comparator.comparingLong(Win::lease)
                .thenComparingInt(Win::thread)
                .thenComparingLong(Win::number);

        Bid nameIn(AccountId account) {
            return BidNames.bid(
                    account.campaign(), account.generation(), thread, lease, periodMillis, reservedNanoUsd, number);
        }
    }

    private final Map<Long, Due> byTaker = new LinkedHashMap<>();
    private final Set<Win> counted = new HashSet<>();
    private final NoticeCursor win = new NoticeCursor();
    private final long openFromMillis;
    private final long dueMillis;
    private boolean stopsAtFirst;

    private DueWins(LedgerTerms terms, long dueMillis) {
        openFromMillis = terms.openFromMillis();
        this.dueMillis = dueMillis;
    }

    static DueWins all(LedgerTerms terms) {
        return new DueWins(terms, Long.MAX_VALUE);
    }

    /** Those whose period can close within {@link Terms#CLAIM_MILLIS}. */
    static DueWins nearlyDue(long stampMillis, LedgerTerms terms) {
        if (stampMillis + Terms.CLAIM_MILLIS < terms.winWindowMillis() && terms.closingBeforeMillis() == 0) {
            // The ledger is younger than its window, so its oldest open period is not about to close.
            return new DueWins(terms, -1);
        }
        // After the window has changed, any of these may be the latest.
        long closesSoonMillis =
                Math.max(stampMillis - terms.winWindowMillis(), terms.openFromMillis() + CLOSING_MARGIN_MILLIS);
        return new DueWins(
                terms,
                Math.max(closesSoonMillis + Terms.CLAIM_MILLIS, terms.closingBeforeMillis() + CLOSING_MARGIN_MILLIS));
    }

    /** For a count that only has to find whether there are any. */
    void stopAtFirst() {
        stopsAtFirst = true;
    }

    /** Counts a batch's wins from this stamp on. */
    void count(PackedNotices wins, long fromMillis) {
        for (win.over(wins); !isDone() && wins.oldestStampMillis() <= dueMillis && win.next(); ) {
            if (win.stampMillis() >= fromMillis && win.stampMillis() <= dueMillis) {
                countOnce();
            }
        }
    }

    /** Counts wins that are known only by their sums, whether or not they are due. */
    void count(long taker, Map<AccountId, Long> nanoUsdByAccount) {
        for (var each = nanoUsdByAccount.entrySet().iterator(); !isDone() && each.hasNext(); ) {
            Map.Entry<AccountId, Long> sum = each.next();
            of(taker).nanoUsdByAccount.merge(sum.getKey(), sum.getValue(), Claim::sum);
        }
    }

    Map<Long, Due> byTaker() {
        return byTaker;
    }

    private void countOnce() {
        long periodMillis = win.stampMillis() - win.stampMillis() % PERIOD_MILLIS;
        var one = new Win(win.taker(), win.lease(), win.thread(), win.number(), periodMillis, win.reservedNanoUsd());
        if (counted.add(one)) {
            Due due = of(win.taker());
            var account = new AccountId(Terms.brokerLease(win.lease()), win.campaign(), win.generation());
            due.nanoUsdByAccount.merge(account, win.reservedNanoUsd(), Claim::sum);
            due.winsByAccount.computeIfAbsent(account, _ -> new ArrayList<>(1)).add(one);
            if (win.stampMillis() >= openFromMillis) {
                date(due.openByAccount, account, periodMillis);
            }
        }
    }

    private void date(Map<AccountId, Long2LongSortedMap> openByAccount, AccountId account, long periodMillis) {
        if (openByAccount.size() < Claims.MOST_LISTED || openByAccount.containsKey(account)) {
            openByAccount
                    .computeIfAbsent(account, _ -> new Long2LongAVLTreeMap())
                    .mergeLong(periodMillis, win.reservedNanoUsd(), Claim::sum);
        }
    }

    private boolean isDone() {
        return stopsAtFirst && !byTaker.isEmpty();
    }

    private Due of(long taker) {
        return byTaker.computeIfAbsent(taker, _ -> new Due(new HashMap<>(), new HashMap<>(), new HashMap<>()));
    }
}
