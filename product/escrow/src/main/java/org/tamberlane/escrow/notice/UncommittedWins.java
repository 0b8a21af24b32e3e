package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;

/**
 * What a committer's uncommitted wins have reserved, whether they are in memory or on disk. A batch that commits in
 * the usual time is never looked at. The control thread owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class UncommittedWins {
    /** A healthy commit takes less. The rest of a period's grace, more than a lease, is for the ledger to hear of it. */
    static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Any more are only summed by account, and count until the last of them has committed. */
    static final int MOST_WINS = 200_000;

    /** Periods close in steps, and a stamp is ahead of ledger time. */
    private static final long CLOSING_MARGIN_MILLIS = 10_000;

    /** What some wins have reserved, and those of their bids that are known one by one. */
    record Due(Map<AccountId, Long> nanoUsdByAccount, List<Bid> bids) {
        static final Due NONE = new Due(Map.of(), List.of());
    }

    /** The repeats of a notice are equal, so they count once. */
    private record Win(long taker, Bid bid) {}

    private record Taken(List<Notice> wins, long nanos, CompletableFuture<Void> committed) {}

    private static final class Batch {
        final long takenNanos;
        final List<Win> wins = new ArrayList<>();

        /** Whether the ledger may have been told of it. */
        boolean claimed;

        Batch(long takenNanos, boolean claimed) {
            this.takenNanos = takenNanos;
            this.claimed = claimed;
        }
    }

    private final ArrayDeque<Taken> uncounted = new ArrayDeque<>();
    private final Set<Batch> batches = new LinkedHashSet<>();
    private final Set<Win> wins = new HashSet<>();
    private final Map<Long, Map<AccountId, Long>> excessByTaker = new LinkedHashMap<>();
    private int batchesInExcess;

    /** Counts wins that were just taken, until {@code committed} completes. */
    void add(List<Notice> taken, CompletableFuture<Void> committed, long nowNanos) {
        uncounted.add(new Taken(taken, nowNanos, committed));
    }

    /** The same for wins that an earlier process left, and may have claimed. */
    void inherit(List<Notice> left, CompletableFuture<Void> committed, long nowNanos) {
        count(new Taken(left, nowNanos - OVERDUE_NANOS, committed), true);
    }

    void tick(long nowNanos) {
        Taken oldest;
        while ((oldest = uncounted.peek()) != null
                && (oldest.committed.isDone() || nowNanos - oldest.nanos >= OVERDUE_NANOS)) {
            count(uncounted.remove(), false);
        }
    }

    boolean isAnyOverdue(long nowNanos) {
        return batchesInExcess > 0
                || (!batches.isEmpty()
                        && batches.stream().anyMatch(batch -> nowNanos - batch.takenNanos >= OVERDUE_NANOS));
    }

    /** By taker, every win whose period can close while claims under this stamp stand. */
    Map<Long, Due> due(long stampMillis, LedgerTerms terms) {
        while (!uncounted.isEmpty()) {
            count(uncounted.remove(), false);
        }
        // After the window has changed, any of these may be the latest.
        long dueMillis = Math.max(stampMillis - terms.winWindowMillis(), terms.openFromMillis() + CLOSING_MARGIN_MILLIS)
                + Terms.CLAIM_MILLIS;
        dueMillis = Math.max(dueMillis, terms.closingBeforeMillis() + CLOSING_MARGIN_MILLIS);
        Map<Long, Due> byTaker = new LinkedHashMap<>();
        excessByTaker.forEach((taker, excess) -> byTaker.put(taker, new Due(new HashMap<>(excess), new ArrayList<>())));
        for (Batch batch : batches) {
            if (!batch.claimed) {
                // Their money has lapsed already, so they could only keep that of other bids.
                batch.wins.removeIf(win -> win.bid.stampMillis() < terms.openFromMillis() && wins.remove(win));
                batch.claimed = true;
            }
            for (Win win : batch.wins) {
                if (win.bid.stampMillis() <= dueMillis) {
                    Due due = byTaker.computeIfAbsent(win.taker, _ -> new Due(new HashMap<>(), new ArrayList<>()));
                    addTo(due.nanoUsdByAccount, win);
                    due.bids.add(win.bid);
                }
            }
        }
        return byTaker;
    }

    private void count(Taken taken, boolean claimed) {
        if (taken.committed.isDone()) {
            return;
        }
        var batch = new Batch(taken.nanos, claimed);
        boolean inExcess = false;
        for (Notice notice : taken.wins) {
            var win = new Win(notice.custody().taker(), notice.bid().forLoss());
            if (wins.size() < MOST_WINS) {
                if (wins.add(win)) {
                    batch.wins.add(win);
                }
            } else if (!wins.contains(win)) {
                addTo(excessByTaker.computeIfAbsent(win.taker, _ -> new HashMap<>()), win);
                inExcess = true;
            }
        }
        if (!batch.wins.isEmpty()) {
            batches.add(batch);
            taken.committed.thenRun(() -> {
                batches.remove(batch);
                batch.wins.forEach(wins::remove);
            });
        }
        if (inExcess) {
            batchesInExcess++;
            taken.committed.thenRun(() -> {
                if (--batchesInExcess == 0) {
                    excessByTaker.clear();
                }
            });
        }
    }

    private static void addTo(Map<AccountId, Long> nanoUsdByAccount, Win win) {
        nanoUsdByAccount.merge(AccountId.of(win.bid), win.bid.reservedNanoUsd(), Claim::sum);
    }
}
