package org.tamberlane.escrow.broker;

import static org.tamberlane.escrow.message.Totals.GRANTED;
import static org.tamberlane.escrow.message.Totals.RETURNED;
import static org.tamberlane.escrow.message.Totals.USED;
import static org.tamberlane.escrow.message.Totals.WANTED;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.lease.Unacknowledged;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.message.Totals;
import org.tamberlane.escrow.table.RowSet;
import org.tamberlane.escrow.table.Rows;

/**
 * A bidder's lease, as its broker knows it. Each account is in the same row as its pool. Money is granted only while the
 * bidder renews, since that is when it can be sent.
 */
final class BidderLease {
    /** Under a millisecond's work. */
    static final int ROWS_FILLED_PER_RENEWAL = 8_000;

    /** So many waiting wants are met even when there is no time for bulk work. */
    private static final int FEW_GRANTS = 100;

    /** Time for the ledger to count a crowd of new bidders. Standing money for another count would be sent twice. */
    private static final long COUNT_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    private static final int ALL_ROWS = Integer.MAX_VALUE;

    final long id;
    final long key;

    /** {@link RollCall#hashOf} its bidder. */
    final int name;

    /** Kept by the broker: whether its bidder has had a last page of listings, here or from another broker. */
    boolean isListed;

    /** Its bidder uses it or fills it, and so is counted here. One that is only offered, on trial or closing is a spare. */
    boolean isCounted;

    /** By the bidder's clock, at its last renewal. */
    long wallMillis;

    /** As its last renewal said. */
    boolean hasKeptWins;

    /** Kept by the broker: the log's stamp at its last renewal. */
    long heardStampMillis;

    private final RegionLease pools;
    private final BulkWork bulk;
    private final Rows rows = new Rows(Totals.WIDTH);
    private final RowSet urgentWants = new RowSet();
    private final RowSet otherWants = new RowSet();
    private final RowSet largeRows = new RowSet();
    private final Int2ObjectOpenHashMap<LargeWant> largeWants = new Int2ObjectOpenHashMap<>();

    /** By row, the most of its unspent money that can have been lent whole. */
    private final Int2LongOpenHashMap lentWhole = new Int2LongOpenHashMap();

    private final Unacknowledged grants = new Unacknowledged();
    private final long openedNanos;
    private long sequence;
    private long renewedNanos;

    /** The newest that the bidder may have bid under. */
    private long newestStampMillis;

    /** The wants in the rows below this include the standing money. */
    private int standingRows;

    private boolean wantsStanding;

    /** It has had all of that money that the ledger gave. */
    private boolean isFilled;

    BidderLease(long id, long key, String bidder, RegionLease pools, BulkWork bulk, long nowNanos) {
        this.name = RollCall.hashOf(bidder);
        this.bulk = bulk;
        this.id = id;
        this.key = key;
        this.pools = pools;
        this.openedNanos = nowNanos;
        this.renewedNanos = nowNanos;
    }

    boolean isOutdated(Renewal renewal) {
        return renewal.sequence() <= sequence;
    }

    boolean wasRenewed() {
        return sequence > 0;
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - renewedNanos >= Terms.LEASE_MILLIS * Terms.NANOS_PER_MILLI;
    }

    boolean isFilling() {
        return !isFilled;
    }

    /** Counts itself for each run of rows in which it has yet to want the standing money. */
    void countAwaited(int[] byPiece) {
        for (int piece = standingRows / ROWS_FILLED_PER_RENEWAL; wantsStanding && piece < byPiece.length; piece++) {
            byPiece[piece]++;
        }
    }

    /** Takes a renewal and grants what it can. Returns false if that has ended the lease. */
    boolean renew(Renewal renewal, long nowNanos) {
        grants.acknowledge(Math.min(renewal.lastReply(), sequence), _ -> {});
        sequence = renewal.sequence();
        wallMillis = renewal.wallMillis();
        isCounted = renewal.wantsStanding();
        hasKeptWins = renewal.rollCall().hasKeptWins();
        renewedNanos = nowNanos;
        for (Report report : renewal.reports()) {
            if (!merge(report, nowNanos)) {
                expire(nowNanos);
                return false;
            }
        }
        if (renewal.closing()) {
            end(false, nowNanos);
            return false;
        }
        boolean awaitsCount = nowNanos - openedNanos < COUNT_NANOS && pools.hasUncountedCrowd();
        if (renewal.wantsStanding() && !wantsStanding && !awaitsCount) {
            wantsStanding = true;
            pools.fetchStanding();
        }
        boolean hasTime = bulk.hasRoom();
        if (wantsStanding && standingRows != ALL_ROWS && (hasTime || pools.accounts.size() <= FEW_GRANTS)) {
            wantMoreStanding();
        }
        boolean hasWantsLeftOver = serve(urgentWants, true, Reply.MOST_GRANTS);
        serveLarge();
        hasWantsLeftOver |= serve(otherWants, false, hasTime ? Reply.MOST_GRANTS : grants.size() + FEW_GRANTS);
        isFilled |= standingRows == ALL_ROWS && !hasWantsLeftOver && !pools.isFetchingStanding();
        bulk.count(grants.size() + renewal.reports().size());
        return true;
    }

    /** For the reply to the last renewal, whose permit has this stamp. */
    List<Grant> grants(long stampMillis) {
        newestStampMillis = Math.max(newestStampMillis, stampMillis);
        return grants.send(sequence, Integer.MAX_VALUE, row -> {
            Pool pool = pools.accounts.at(row);
            return new Grant(pool.campaign(), pool.generation(), account(row).get(GRANTED));
        });
    }

    /** A pool's standing money has changed. */
    void restand(Pool pool, long moreNanoUsd) {
        if (pool.row < standingRows) {
            Totals account = account(pool.row);
            boolean urgent = stopWaiting(pool, account);
            account.add(WANTED, moreNanoUsd);
            startWaiting(pool, account, urgent);
        }
    }

    /** A pool has settled, and its row is free. */
    void forget(int row) {
        rows.clear(row);
        lentWhole.remove(row);
        urgentWants.remove(row);
        otherWants.remove(row);
        setLargeWant(row, LargeWant.NONE);
    }

    /** How much more it wants from a pool for large bids. */
    LargeWant largeWant(int row) {
        return largeRows.contains(row) ? largeWants.get(row).beyond(account(row).unspentNanoUsd()) : LargeWant.NONE;
    }

    /** Ends the lease without the bidder's word, so all that it still had counts as used. Returns the rows visited. */
    int expire(long nowNanos) {
        if (isCounted) {
            pools.noteLost(heardStampMillis);
        }
        return end(true, nowNanos);
    }

    /** Returns false for totals that no working bidder could send. */
    private boolean merge(Report report, long nowNanos) {
        Pool pool = pools.poolOf(report, nowNanos);
        if (pool == null) {
            return true;
        }
        Totals account = account(pool.row);
        long used = report.usedNanoUsd() - account.get(USED);
        long returned = report.returnedNanoUsd() - account.get(RETURNED);
        if (used < 0 || returned < 0 || used > account.unspentNanoUsd() || returned > account.unspentNanoUsd() - used) {
            return false;
        }
        stopWaiting(pool, account);
        account.add(USED, used);
        account.add(RETURNED, returned);
        account.set(WANTED, report.wantedNanoUsd() + (pool.row < standingRows ? pool.standingNanoUsd() : 0));
        takeBack(pool, returned, account.unspentNanoUsd());
        setLargeWant(pool.row, report.large());
        if (used > 0) {
            pool.hearOfBids(report);
            pools.use(pool, used, Math.min(report.usedStampMillis(), newestStampMillis(pool)), nowNanos);
        }
        startWaiting(pool, account, report.urgent());
        grant(pool, account, report.urgent());
        return true;
    }

    private void takeBack(Pool pool, long returnedNanoUsd, long leftNanoUsd) {
        long whole = lentWhole.isEmpty() ? 0 : lentWhole.remove(pool.row);
        // Savings leave in one piece, so a smaller return is of other money.
        long savings = returnedNanoUsd > whole / 2 ? Math.min(returnedNanoUsd, whole) : 0;
        pool.takeBack(returnedNanoUsd, savings);
        long wholeLeft = Math.min(whole - savings, leftNanoUsd);
        if (wholeLeft > 0) {
            lentWhole.put(pool.row, wholeLeft);
        }
    }

    private void wantMoreStanding() {
        int from = standingRows;
        int to = Math.min(from + ROWS_FILLED_PER_RENEWAL, pools.accounts.size());
        standingRows = to == pools.accounts.size() ? ALL_ROWS : to;
        for (int row = from; row < to; row++) {
            Pool pool = pools.accounts.at(row);
            restand(pool, pool.standingNanoUsd());
            pools.changed(pool);
        }
        bulk.count(to - from);
    }

    /** Grants until the reply would have so many grants, and says whether that left any that it could make. */
    private boolean serve(RowSet wants, boolean urgent, int most) {
        RowSet lenders = pools.lenders(urgent);
        int row = wants.nextAlsoIn(lenders, 0);
        for (; row != RowSet.NONE && grants.size() < most; row = wants.nextAlsoIn(lenders, row + 1)) {
            grant(pools.accounts.at(row), account(row), urgent);
        }
        return row != RowSet.NONE;
    }

    private void serveLarge() {
        RowSet lenders = pools.largeLenders;
        int row = largeRows.nextAlsoIn(lenders, 0);
        for (; row != RowSet.NONE && grants.size() < Reply.MOST_GRANTS; row = largeRows.nextAlsoIn(lenders, row + 1)) {
            Pool pool = pools.accounts.at(row);
            long whole = pool.lendWhole(largeWant(row));
            lentWhole.addTo(row, whole);
            deposit(pool, account(row), whole, urgentWants.contains(row));
        }
    }

    private void setLargeWant(int row, LargeWant want) {
        if (!want.isNone()) {
            largeRows.add(row);
            largeWants.put(row, want);
            pools.largelyWanted.add(row);
        } else if (largeRows.remove(row)) {
            largeWants.remove(row);
        }
    }

    private void grant(Pool pool, Totals account, boolean urgent) {
        deposit(pool, account, account.unmetNanoUsd() == 0 ? 0 : pool.lend(account.unmetNanoUsd(), urgent), urgent);
    }

    private void deposit(Pool pool, Totals account, long more, boolean urgent) {
        if (more > 0) {
            stopWaiting(pool, account);
            account.add(GRANTED, more);
            startWaiting(pool, account, urgent);
            grants.add(account.row, false);
        }
        pools.changed(pool);
    }

    private int end(boolean restIsUsed, long nowNanos) {
        int count = Math.min(rows.size(), pools.accounts.size());
        for (int row = 0; row < count; row++) {
            Totals account = account(row);
            long rest = account.unspentNanoUsd();
            if (rest > 0 || account.unmetNanoUsd() > 0 || largeRows.contains(row)) {
                Pool pool = pools.accounts.at(row);
                stopWaiting(pool, account);
                if (restIsUsed && rest > 0) {
                    pools.forfeit(pool, rest, newestStampMillis(pool), nowNanos);
                } else {
                    takeBack(pool, rest, 0);
                }
                pools.changed(pool);
            }
        }
        return count;
    }

    /** Must come before any change of the account. Says whether its want was urgent. */
    private boolean stopWaiting(Pool pool, Totals account) {
        boolean urgent = urgentWants.remove(account.row);
        if (urgent || otherWants.remove(account.row)) {
            pool.countWant(account.unmetNanoUsd(), urgent, -1);
        }
        return urgent;
    }

    private void startWaiting(Pool pool, Totals account, boolean urgent) {
        if (account.unmetNanoUsd() > 0) {
            (urgent ? urgentWants : otherWants).add(account.row);
            pool.countWant(account.unmetNanoUsd(), urgent, 1);
        }
    }

    private Totals account(int row) {
        return new Totals(rows, row);
    }

    private long newestStampMillis(Pool pool) {
        return Windows.stampMillis(pool.generation(), newestStampMillis);
    }
}
