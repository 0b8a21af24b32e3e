package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Every account at the ledger, each a row of two cache lines, where {@code held = granted - returned - resolved -
 * lapsed}. An account knows no single bid: for each open period it keeps only what was used less what was resolved, and
 * what is left of that lapses in its turn.
 *
 * <p>Money that comes back is leased again, so the totals have no bound. They wrap around, like TCP's sequence numbers.
 * Only their differences mean anything, and those never wrap: compare {@code a - b > 0}, never {@code a > b}.
 */
final class Accounts {
    // Cells, in nano-dollars.
    static final int GRANTED = 0;
    static final int USED = 1;
    static final int RETURNED = 2;
    static final int WANTED = 3;
    static final int HELD = 4;
    private static final int FORFEITED = 5;
    private static final int RESOLVED = 6;
    private static final int LAPSED = 7;
    private static final int UNRESOLVED_IN_CLOSED_PERIODS = 8;

    /** Its part in its campaign's sum. */
    private static final int COUNTED_AS_LEASED = 9;

    // Halves of cells. Those of OpenPeriods follow.
    static final int CAMPAIGN = 20;
    static final int GENERATION = 21;

    /** The next account of its campaign and lease, which is of an earlier generation. */
    static final int OLDER = 22;

    private static final int EPOCH_DAY = 23;
    private static final int CAMPAIGN_SUMS = 24;
    private static final int DAY_SUMS = 25;
    private static final int LEASE_PLACE = 26;
    private static final int FLAGS = 27;
    private static final int CELLS = 16;

    // Flags. The last two are kept by its lease.
    static final int URGENT = 1;
    private static final int COUNTED_AS_WANTING = 2;
    private static final int RECALLED = 4;
    private static final int DELETED = 8;
    private static final int WANTS_LARGE = 16;
    static final int GRANT_UNACKNOWLEDGED = 32;
    static final int GRANT_UNSENT = 64;

    /** So many accounts fit in the cache when they are loaded together. */
    static final int MOST_LOADED = 64;

    /** More than a working holder ever has and wants together, and less than half of a {@code long}. */
    private static final long MOST_UNSPENT_NANO_USD = 4_000_000_000_000_000_000L;

    final Arena rows = new Arena();
    final OpenPeriods periods = new OpenPeriods(rows);
    final Sums sums;
    private @Nullable BrokerLease[] leases = {};

    /** Of the few accounts that have one. */
    private final Int2ObjectOpenHashMap<LargeWant> largeWants = new Int2ObjectOpenHashMap<>();

    /** Keeps the compiler from dropping the reads of {@link #load}. */
    @SuppressWarnings("UnusedVariable")
    private long loaded;

    BidObserver observer = BidObserver.NONE;

    Accounts(Sums sums) {
        this.sums = sums;
    }

    /** Returns the place by which the lease's accounts will name it. */
    int enrol(BrokerLease lease) {
        int place = 0;
        while (place < leases.length && leases[place] != null) {
            place++;
        }
        leases = ObjectArrays.grow(leases, place + 1);
        leases[place] = lease;
        return place;
    }

    void forget(BrokerLease lease) {
        leases[lease.place] = null;
    }

    /**
     * Brings some accounts into the cache. In such a short loop the processor waits for many lines at once, where
     * changing the accounts would wait for each in turn.
     */
    void load(int[] accounts, int from, int to) {
        long read = 0;
        for (int i = from; i < to; i++) {
            read += rows.load(accounts[i]) + rows.get(accounts[i], CELLS - 1);
        }
        loaded = read;
    }

    /** As {@link #load}, with their sums and their oldest or newest period. */
    void loadWhole(int[] accounts, int from, int to, boolean oldest) {
        load(accounts, from, to);
        long read = 0;
        for (int i = from; i < to; i++) {
            int account = accounts[i];
            read += sums.rows.load(rows.getInt(account, CAMPAIGN_SUMS))
                    + sums.rows.load(rows.getInt(account, DAY_SUMS));
        }
        for (int i = from; i < to; i++) {
            read += periods.period(accounts[i], oldest ? 0 : Math.max(0, periods.count(accounts[i]) - 1));
        }
        loaded += read;
    }

    int open(BrokerLease lease, CampaignBook book, int generation, Day day) {
        sums.beforeChange(book.row);
        int account = rows.allocate(CELLS);
        rows.setInt(account, CAMPAIGN, book.number());
        rows.setInt(account, GENERATION, generation);
        rows.setInt(account, CAMPAIGN_SUMS, book.row);
        rows.setInt(account, LEASE_PLACE, lease.place);
        moveTo(account, day);
        book.accounts.add(account);
        book.hadLongAccounts |= Windows.isLong(generation);
        lease.opened(account);
        return account;
    }

    void moveTo(int account, Day day) {
        rows.setInt(account, EPOCH_DAY, day.epochDay());
        rows.setInt(account, DAY_SUMS, day.row());
    }

    AccountId id(int account) {
        return new AccountId(lease(account).id(), rows.getInt(account, CAMPAIGN), rows.getInt(account, GENERATION));
    }

    int generation(int account) {
        return rows.getInt(account, GENERATION);
    }

    /** Whether it is for a billing window longer than the win window. */
    boolean isLong(int account) {
        return Windows.isLong(generation(account));
    }

    /** The newest stamp that its bids may have. */
    long newestStampMillis(int account) {
        return Windows.stampMillis(generation(account), lease(account).newestStampMillis);
    }

    BrokerLease lease(int account) {
        return Objects.requireNonNull(leases[rows.getInt(account, LEASE_PLACE)]);
    }

    CampaignBook book(int account) {
        return sums.book(rows.getInt(account, CAMPAIGN_SUMS));
    }

    Day day(int account) {
        return book(account).openDay(epochDay(account));
    }

    int epochDay(int account) {
        return rows.getInt(account, EPOCH_DAY);
    }

    boolean has(int account, int flags) {
        return (rows.getInt(account, FLAGS) & flags) != 0;
    }

    void mark(int account, int flags, boolean set) {
        rows.setInt(account, FLAGS, (rows.getInt(account, FLAGS) & ~flags) | (set ? flags : 0));
    }

    /** Whether it can still be granted money. */
    boolean isCurrent(int account) {
        return !has(account, RECALLED) && !lease(account).hasEnded();
    }

    /** Granted, and not known to be used or returned. */
    long unspentNanoUsd(int account) {
        return rows.get(account, GRANTED) - rows.get(account, USED) - rows.get(account, RETURNED);
    }

    /** Wanted, and not yet granted. */
    long unmetNanoUsd(int account) {
        long unmet = rows.get(account, WANTED) - rows.get(account, GRANTED);
        return Math.max(0, Math.min(unmet, MOST_UNSPENT_NANO_USD - unspentNanoUsd(account)));
    }

    boolean hasLargeWants() {
        return !largeWants.isEmpty();
    }

    /** As it was last reported. */
    LargeWant largeWant(int account) {
        return has(account, WANTS_LARGE) ? largeWants.get(account) : LargeWant.NONE;
    }

    LargeWant unmetLargeWant(int account) {
        return largeWant(account).beyond(unspentNanoUsd(account));
    }

    /** The part of the held money that is not known to have been bid. */
    long leasedNanoUsd(int account) {
        return Math.min(rows.get(account, HELD), unspentNanoUsd(account));
    }

    /**
     * What a current account's campaign may grant it, while its listing is open.
     *
     * @param ceilingNanoUsd the most that today's charged plus held money may come to
     */
    long roomNanoUsd(int account, long ceilingNanoUsd) {
        int campaign = rows.getInt(account, CAMPAIGN_SUMS);
        long free = sums.freeNanoUsd(campaign, rows.getInt(account, DAY_SUMS));
        if (sharesDay(account)) {
            free = Math.min(free, book(account).sharedDays.freeEarlierNanoUsd(day(account)));
        }
        free = Math.min(free, Math.max(0, ceilingNanoUsd) - sums.committedNanoUsd(countedOn(account)));
        return sums.rows.getInt(campaign, Sums.OPEN) == 0 ? 0 : Math.max(0, free);
    }

    /** Whether a bid's price is held here, and on the bid's day. */
    boolean holds(int account, int epochDay, long reservedNanoUsd) {
        long held = rows.get(account, HELD);
        Day earlier = sharesDay(account) ? day(account).earlier() : null;
        if (earlier != null && epochDay == earlier.epochDay()) {
            return Math.min(held, earlier.sharedNanoUsd) >= reservedNanoUsd;
        }
        return epochDay == rows.getInt(account, EPOCH_DAY) && held >= reservedNanoUsd;
    }

    /** Whether some money of its closed periods has not lapsed, because it was claimed. */
    boolean keepsClaimedMoney(int account) {
        return !has(account, DELETED)
                && rows.get(account, UNRESOLVED_IN_CLOSED_PERIODS) - rows.get(account, LAPSED) > 0;
    }

    /** No less than is unresolved in the periods up to this one that are still open. */
    long openUpToNanoUsd(int account, long lastPeriod, Timeline timeline) {
        long sum = 0;
        for (int i = 0; i < periods.count(account) && periods.period(account, i) <= lastPeriod; i++) {
            sum += timeline.isOpen(generation(account), periods.period(account, i))
                    ? Math.max(0, periods.nanoUsd(account, i))
                    : 0;
        }
        return sum;
    }

    /** Tells the observer of the money that awaits a notice. An ended lease's may never have been bid. */
    void showOpenBids(int account) {
        for (int i = 0; i < periods.count(account) && !lease(account).hasEnded(); i++) {
            long middleMillis = periods.period(account, i) * Timeline.PERIOD_MILLIS + Timeline.PERIOD_MILLIS / 2;
            showBids(account, Report.NO_MARK, middleMillis, Math.max(0, periods.nanoUsd(account, i)));
        }
    }

    void showBids(int account, int exchangeMark, long stampMillis, long nanoUsd) {
        int generation = generation(account);
        observer.in(Windows.of(generation))
                .bid(
                        rows.getInt(account, CAMPAIGN),
                        exchangeMark,
                        Windows.permitStampMillis(generation, stampMillis),
                        nanoUsd);
    }

    /**
     * Takes what a report says beside its totals. What a dead bidder was holding is kept out of the day's count of bids.
     *
     * @return how much of the newly used money that is
     */
    long note(int account, Report report, long newlyUsedNanoUsd) {
        beforeChange(account);
        mark(account, URGENT, report.urgent());
        setLargeWant(account, report.large());
        long newlyForfeited = Math.clamp(report.forfeitedNanoUsd() - rows.get(account, FORFEITED), 0, newlyUsedNanoUsd);
        rows.set(account, FORFEITED, report.forfeitedNanoUsd());
        sums.rows.add(countedOn(account), Sums.USED, -newlyForfeited);
        return newlyForfeited;
    }

    /** Books a change of the holder's totals. Used money must have been added to a period. */
    void report(int account, long usedNanoUsd, long returnedNanoUsd, long wantedNanoUsd) {
        beforeChange(account);
        rows.add(account, USED, usedNanoUsd);
        rows.add(account, RETURNED, returnedNanoUsd);
        rows.set(account, WANTED, wantedNanoUsd);
        // An expired lease's money only counts as used, and would tell the pacer of bids that were never made.
        sums.rows.add(countedOn(account), Sums.USED, lease(account).hasEnded() ? 0 : usedNanoUsd);
        rebalance(account, false, 0);
    }

    void grant(int account, long moreNanoUsd) {
        beforeChange(account);
        rows.add(account, GRANTED, moreNanoUsd);
        rebalance(account, false, 0);
    }

    /** Says whether the period is new to the account. */
    boolean addToPeriod(int account, long period, long nanoUsd) {
        beforeChange(account);
        boolean isNew = periods.add(account, period, nanoUsd);
        if (isNew && isLong(account)) {
            day(account).awaitLongStamp((period + 1) * Timeline.PERIOD_MILLIS - 1);
        }
        return isNew;
    }

    void addToClosedPeriods(int account, long nanoUsd) {
        beforeChange(account);
        rows.add(account, UNRESOLVED_IN_CLOSED_PERIODS, nanoUsd);
    }

    /** Releases a bid's money, which has just been taken off a period, and charges its day in the same move. */
    void resolve(int account, int epochDay, long reservedNanoUsd, long chargedNanoUsd) {
        rows.add(account, RESOLVED, reservedNanoUsd);
        sums.rows.add(countedOn(account), Sums.RESOLVED, reservedNanoUsd);
        rebalance(account, epochDay != rows.getInt(account, EPOCH_DAY), chargedNanoUsd);
    }

    /** Lets what is unresolved in the closed periods lapse, but for what uncommitted wins claim. */
    void closePeriods(int account, Timeline timeline, long claimedNanoUsd) {
        beforeChange(account);
        for (int place = firstClosed(account, timeline); place >= 0; place = firstClosed(account, timeline)) {
            rows.add(account, UNRESOLVED_IN_CLOSED_PERIODS, periods.nanoUsd(account, place));
            lapseAllBut(account, claimedNanoUsd);
            periods.remove(account, place);
        }
        lapseAllBut(account, claimedNanoUsd);
        // What lapses may have been granted since midnight, so it leaves the earlier day's share as it is.
        rebalance(account, false, 0);
    }

    /** Lets all that an ended lease's account holds lapse now, which deletes it. */
    void release(int account) {
        beforeChange(account);
        rows.add(account, LAPSED, rows.get(account, HELD));
        rebalance(account, false, 0);
    }

    /** The place of its oldest period that has closed, or -1. */
    int firstClosed(int account, Timeline timeline) {
        int count = timeline.closesAhead() ? periods.count(account) : Math.min(1, periods.count(account));
        for (int place = 0; place < count; place++) {
            if (!timeline.isOpen(generation(account), periods.period(account, place))) {
                return place;
            }
        }
        return -1;
    }

    /** Must follow each change of the campaign's generation. */
    void recount(int account) {
        mark(account, RECALLED, !book(account).listing.isCurrent(generation(account)));
        count(account);
    }

    /** Its row is used again once it has settled and its lease has let go of it. */
    void freeIfUnused(int account) {
        if (has(account, DELETED) && !has(account, GRANT_UNACKNOWLEDGED)) {
            rows.free(account, CELLS);
        }
    }

    void write(int account, WireWriter out) {
        var report = new Report(
                rows.getInt(account, CAMPAIGN),
                rows.getInt(account, GENERATION),
                rows.get(account, USED),
                rows.get(account, RETURNED),
                rows.get(account, WANTED),
                has(account, URGENT),
                0,
                rows.get(account, FORFEITED),
                0,
                0,
                largeWant(account),
                Report.NO_MARK);
        out.record(report, Report::write).number(rows.getInt(account, EPOCH_DAY));
        out.number(lease(account).id()).number(rows.get(account, GRANTED));
        out.number(rows.get(account, UNRESOLVED_IN_CLOSED_PERIODS)).number(rows.get(account, RESOLVED));
        out.number(rows.get(account, LAPSED)).number(rows.get(account, HELD)).number(2L * periods.count(account));
        for (int place = 0; place < periods.count(account); place++) {
            out.number(periods.period(account, place)).number(periods.nanoUsd(account, place));
        }
    }

    void read(WireReader in, CampaignBook book, Leases all) {
        Report report = in.record(Report::read);
        Day day = book.openDay(in.index());
        int account = open(Objects.requireNonNull(all.get(in.amount())), book, report.generation(), day);
        rows.set(account, USED, report.usedNanoUsd());
        rows.set(account, RETURNED, report.returnedNanoUsd());
        rows.set(account, WANTED, report.wantedNanoUsd());
        rows.set(account, FORFEITED, report.forfeitedNanoUsd());
        mark(account, URGENT, report.urgent());
        setLargeWant(account, report.large());
        rows.set(account, GRANTED, in.number());
        rows.set(account, UNRESOLVED_IN_CLOSED_PERIODS, in.number());
        rows.set(account, RESOLVED, in.number());
        rows.set(account, LAPSED, in.number());
        rows.set(account, HELD, in.amount());
        for (int left = in.index() / 2; left > 0; left--) {
            periods.add(account, in.number(), in.number());
        }
    }

    /** Deletes an account that its campaign no longer lists. */
    void discard(int account) {
        lease(account).remove(account);
        periods.clear(account);
        setLargeWant(account, LargeWant.NONE);
        mark(account, DELETED, true);
        freeIfUnused(account);
    }

    private void setLargeWant(int account, LargeWant want) {
        if (!want.isNone()) {
            largeWants.put(account, want);
        } else if (has(account, WANTS_LARGE)) {
            largeWants.remove(account);
        }
        mark(account, WANTS_LARGE, !want.isNone());
    }

    private void beforeChange(int account) {
        sums.beforeChange(rows.getInt(account, CAMPAIGN_SUMS));
    }

    /** A long window's money stays on its own day, or its open bids would take up the next one's budget for hours. */
    private boolean sharesDay(int account) {
        return sums.rows.getInt(rows.getInt(account, DAY_SUMS), Sums.SHARES) != 0 && !isLong(account);
    }

    /** The sums of {@link SharedDays#countedOn}. */
    private int countedOn(int account) {
        return sharesDay(account)
                ? book(account).sharedDays.countedOn(day(account)).row()
                : rows.getInt(account, DAY_SUMS);
    }

    private void lapseAllBut(int account, long claimedNanoUsd) {
        long unresolved = rows.get(account, UNRESOLVED_IN_CLOSED_PERIODS) - rows.get(account, LAPSED);
        long lapsing = Math.max(0, Math.max(0, unresolved) - claimedNanoUsd);
        rows.add(account, LAPSED, lapsing);
        sums.rows.add(countedOn(account), Sums.LAPSED, lapsing);
    }

    /** @param settlesEarlier what it releases was reserved by a bid of the day before, which pays the charge */
    private void rebalance(int account, boolean settlesEarlier, long chargedNanoUsd) {
        long settled = rows.get(account, RETURNED) + rows.get(account, RESOLVED) + rows.get(account, LAPSED);
        // Below zero only if a holder bid more than it reported, which must not stop the ledger.
        long held = Math.max(0, rows.get(account, GRANTED) - settled);
        long more = held - rows.get(account, HELD);
        if (sharesDay(account)) {
            book(account).sharedDays.moveShared(day(account), chargedNanoUsd, more, settlesEarlier);
        } else {
            sums.move(rows.getInt(account, CAMPAIGN_SUMS), rows.getInt(account, DAY_SUMS), chargedNanoUsd, more);
            if (sums.rows.getInt(rows.getInt(account, DAY_SUMS), Sums.SHARES) != 0) {
                SharedDays.limitShare(day(account), 0);
                book(account).membership.recount();
            }
        }
        lease(account).heldNanoUsd.add(more);
        rows.set(account, HELD, held);
        count(account);
    }

    /** Brings the campaign's sums in line with an account, and deletes it if it has settled. */
    private void count(int account) {
        boolean current = isCurrent(account);
        long leased = current ? leasedNanoUsd(account) : 0;
        boolean isShort = unmetNanoUsd(account) > 0 || !unmetLargeWant(account).isNone();
        int wanting = current && isShort ? COUNTED_AS_WANTING : 0;
        int flags = rows.getInt(account, FLAGS);
        int campaign = rows.getInt(account, CAMPAIGN_SUMS);
        sums.rows.add(campaign, Sums.LEASED, leased - rows.get(account, COUNTED_AS_LEASED));
        sums.rows.add(campaign, Sums.WANTING_ACCOUNTS, (wanting - (flags & COUNTED_AS_WANTING)) / COUNTED_AS_WANTING);
        rows.set(account, COUNTED_AS_LEASED, leased);
        rows.setInt(account, FLAGS, (flags & ~COUNTED_AS_WANTING) | wanting);
        if (!current && rows.get(account, HELD) == 0) {
            book(account).accounts.rem(account);
            discard(account);
        }
    }
}
