package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.tamberlane.escrow.lease.Account;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.wire.Parts;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * An account at the ledger, where {@code held = granted - returned - resolved - lapsed}. It knows no single bid: for
 * each open period it keeps only what was used less what was resolved, and what is left of that lapses in its turn.
 */
public final class LedgerAccount extends Account {
    private static final int FIRST_PERIODS_ROOM = 6;

    private final CampaignBook book;
    private Day day;
    private final BrokerLease lease;

    /** Pairs of an open period and its used less its resolved money, oldest first. */
    private long[] openPeriods = LongArrays.EMPTY_ARRAY;

    private int openPeriodsStart;
    private int openPeriodsEnd;

    // The reported totals, for snapshots: a lease changes the account's own before the page can be preserved.
    private long bookedUsedNanoUsd;
    private long bookedReturnedNanoUsd;
    private long bookedWantedNanoUsd;
    private long bookedForfeitedNanoUsd;
    private boolean bookedUrgent;

    // Its part in the campaign's sums.
    private long countedLeasedNanoUsd;
    private int countedAsWanting;

    private long unresolvedInClosedPeriodsNanoUsd;
    private long resolvedNanoUsd;
    private long lapsedNanoUsd;
    private long heldNanoUsd;
    private boolean recalled;
    private boolean deleted;

    LedgerAccount(CampaignBook book, int generation, Day day, BrokerLease lease) {
        super(book.number(), generation);
        this.book = book;
        this.day = day;
        this.lease = lease;
    }

    public CampaignBook book() {
        return book;
    }

    public Day day() {
        return day;
    }

    public BrokerLease lease() {
        return lease;
    }

    public long heldNanoUsd() {
        return heldNanoUsd;
    }

    /** The part of the held money that is not known to have been bid. */
    public long leasedNanoUsd() {
        return Math.min(heldNanoUsd, unspentNanoUsd());
    }

    /** Whether it can still be granted money. */
    public boolean isCurrent() {
        return !recalled && !lease.hasEnded();
    }

    /** Must follow each change of the reported totals. */
    void bookReport() {
        book.beforeChange();
        bookedUsedNanoUsd = usedNanoUsd;
        bookedReturnedNanoUsd = returnedNanoUsd;
        bookedWantedNanoUsd = wantedNanoUsd;
        bookedForfeitedNanoUsd = forfeitedNanoUsd;
        bookedUrgent = urgent;
    }

    /** Keeps what a dead bidder was holding out of the day's count of bids. Call it before the report is booked. */
    void discountForfeits(long newlyUsedNanoUsd) {
        if (forfeitedNanoUsd != bookedForfeitedNanoUsd) {
            book.beforeChange();
            book.countedOn(day).usedNanoUsd -=
                    Math.clamp(forfeitedNanoUsd - bookedForfeitedNanoUsd, 0, newlyUsedNanoUsd);
        }
    }

    /** Dates newly used money, and says whether the period is new to this account. */
    boolean use(long period, long nanoUsd) {
        // An expired lease's money only counts as used, and would tell the pacer of bids that were never made.
        book.countedOn(day).usedNanoUsd += lease.hasEnded() ? 0 : nanoUsd;
        return addToPeriod(period, nanoUsd);
    }

    /** Counts a bid's first notice, and says whether the period is new to this account. */
    boolean resolve(long period, long reservedNanoUsd) {
        resolvedNanoUsd += reservedNanoUsd;
        book.countedOn(day).resolvedNanoUsd += reservedNanoUsd;
        return addToPeriod(period, -reservedNanoUsd);
    }

    /** Counts the first notice of a bid whose money a claim has kept past the closing of its period. */
    void resolveKept(long reservedNanoUsd) {
        resolvedNanoUsd += reservedNanoUsd;
        book.countedOn(day).resolvedNanoUsd += reservedNanoUsd;
        unresolvedInClosedPeriodsNanoUsd -= reservedNanoUsd;
    }

    /** Whether some money of its closed periods has not lapsed, because it was claimed. */
    boolean keepsClaimedMoney() {
        return !deleted && unresolvedInClosedPeriodsNanoUsd - lapsedNanoUsd > 0;
    }

    /** Whether this bid's price is held here, and on the bid's day. */
    boolean holds(Bid bid) {
        Day earlier = day.earlier;
        if (earlier != null && bid.day() == earlier.epochDay()) {
            return Math.min(heldNanoUsd, earlier.sharedNanoUsd) >= bid.reservedNanoUsd();
        }
        return bid.day() == day.epochDay() && heldNanoUsd >= bid.reservedNanoUsd();
    }

    void moveTo(Day next) {
        day = next;
    }

    /**
     * A period with a longer window than the next has ended. Its bids may yet be reported under later stamps, so all
     * the money that they can have been made with waits for it, and that much less lapses before. Says whether the
     * period is new to this account.
     */
    boolean holdUntilClosing(long period) {
        long nanoUsd = unspentNanoUsd();
        for (int i = openPeriodsStart; i < openPeriodsEnd; i += 2) {
            nanoUsd += openPeriods[i] > period ? openPeriods[i + 1] : 0;
        }
        if (nanoUsd <= 0) {
            return false;
        }
        book.beforeChange();
        unresolvedInClosedPeriodsNanoUsd -= nanoUsd;
        return addToPeriod(period, nanoUsd);
    }

    /** Lets what is unresolved in the closed periods lapse, but for what uncommitted wins claim. */
    void closePeriods(Timeline timeline, long claimedNanoUsd) {
        if (deleted) {
            return;
        }
        book.beforeChange();
        for (int i = openPeriodsStart; i < openPeriodsEnd; i += 2) {
            if (!timeline.isOpen(openPeriods[i])) {
                unresolvedInClosedPeriodsNanoUsd += openPeriods[i + 1];
                lapseAllBut(claimedNanoUsd);
                System.arraycopy(
                        openPeriods, openPeriodsStart, openPeriods, openPeriodsStart + 2, i - openPeriodsStart);
                openPeriodsStart += 2;
            } else if (!timeline.closesAhead()) {
                break;
            }
        }
        lapseAllBut(claimedNanoUsd);
        // What lapses may have been granted since midnight, so it leaves the earlier day's share as it is.
        rebalance(false, day, 0);
    }

    /** Must follow each grant and report. */
    void rebalance() {
        rebalance(false, day, 0);
    }

    /** Releases the money of a bid that was just resolved, and charges its day in the same move. */
    void release(Bid bid, long chargedNanoUsd) {
        boolean ofEarlier = bid.day() != day.epochDay();
        rebalance(ofEarlier, ofEarlier ? Objects.requireNonNull(book.day(bid.day())) : day, chargedNanoUsd);
    }

    private void rebalance(boolean settlesEarlier, Day chargedOn, long chargedNanoUsd) {
        // Below zero only if a holder bid more than it reported, which must not stop the ledger.
        long held = Math.max(0, grantedNanoUsd - returnedNanoUsd - resolvedNanoUsd - lapsedNanoUsd);
        book.rehold(day, held - heldNanoUsd, settlesEarlier, chargedOn, chargedNanoUsd);
        lease.heldNanoUsd.add(held - heldNanoUsd);
        heldNanoUsd = held;
        count();
    }

    /** Must follow each change of the campaign's generation. */
    void recount() {
        recalled = generation != book.listing.generation();
        count();
    }

    /** Brings the campaign's sums in line with this account, and deletes it if it has settled. */
    private void count() {
        boolean current = isCurrent();
        long leased = current ? leasedNanoUsd() : 0;
        int wanting = current && unmetNanoUsd() > 0 ? 1 : 0;
        book.leasedNanoUsd += leased - countedLeasedNanoUsd;
        book.wantingAccounts += wanting - countedAsWanting;
        countedLeasedNanoUsd = leased;
        countedAsWanting = wanting;
        if (heldNanoUsd == 0 && !current && !deleted) {
            deleted = true;
            book.accounts.remove(this);
            lease.remove(this);
        }
    }

    /** Reads each cache line of its own fields, which are laid out as the JVM likes: numbers first, and references last. */
    long touchOwn() {
        return campaign + bookedUsedNanoUsd + heldNanoUsd + lease.id();
    }

    /** Reads the rest of what a notice or a report will change. See {@link Prefetch}. */
    long touch() {
        return day.heldNanoUsd
                + day.resolvedNanoUsd
                + day.epochDay()
                + book.leasedNanoUsd
                + book.changeCount()
                + (openPeriodsEnd == 0 ? 0 : openPeriods[openPeriodsEnd - 1]);
    }

    /** The period that the stamp falls in counts in part. An ended lease's money may never have been bid. */
    long unresolvedSinceNanoUsd(long stampMillis) {
        long first = Timeline.periodOf(stampMillis);
        long sum = 0;
        for (int i = openPeriodsEnd - 2; i >= 0 && openPeriods[i] >= first && !lease.hasEnded(); i -= 2) {
            long millis = Math.min((openPeriods[i] + 1) * Timeline.PERIOD_MILLIS - stampMillis, Timeline.PERIOD_MILLIS);
            sum += openPeriods[i + 1] / Timeline.PERIOD_MILLIS * millis;
        }
        return sum;
    }

    void forEachOpenPeriod(LongConsumer action) {
        for (int i = openPeriodsStart; i < openPeriodsEnd; i += 2) {
            action.accept(openPeriods[i]);
        }
    }

    void write(WireWriter out) {
        out.record(
                new Report(
                        campaign,
                        generation,
                        bookedUsedNanoUsd,
                        bookedReturnedNanoUsd,
                        bookedWantedNanoUsd,
                        bookedUrgent,
                        0,
                        bookedForfeitedNanoUsd,
                        0),
                Parts::writeReport);
        out.number(day.epochDay()).number(lease.id()).number(grantedNanoUsd);
        out.number(unresolvedInClosedPeriodsNanoUsd)
                .number(resolvedNanoUsd)
                .number(lapsedNanoUsd)
                .number(heldNanoUsd);
        out.number(openPeriodsEnd - openPeriodsStart);
        for (int i = openPeriodsStart; i < openPeriodsEnd; i++) {
            out.number(openPeriods[i]);
        }
    }

    static LedgerAccount read(WireReader in, CampaignBook book, Leases leases) {
        Report report = in.record(Parts::readReport);
        var account = new LedgerAccount(
                book,
                report.generation(),
                Objects.requireNonNull(book.day(in.index())),
                Objects.requireNonNull(leases.get(in.amount())));
        account.grantedNanoUsd = in.number();
        account.usedNanoUsd = report.usedNanoUsd();
        account.returnedNanoUsd = report.returnedNanoUsd();
        account.wantedNanoUsd = report.wantedNanoUsd();
        account.urgent = report.urgent();
        account.forfeitedNanoUsd = report.forfeitedNanoUsd();
        account.bookReport();
        account.unresolvedInClosedPeriodsNanoUsd = in.number();
        account.resolvedNanoUsd = in.number();
        account.lapsedNanoUsd = in.number();
        account.heldNanoUsd = in.amount();
        for (int left = in.index(); left > 0; left--) {
            account.openPeriods = LongArrays.grow(account.openPeriods, account.openPeriodsEnd + 1);
            account.openPeriods[account.openPeriodsEnd++] = in.number();
        }
        return account;
    }

    private void lapseAllBut(long claimedNanoUsd) {
        long lapsing = Math.max(0, Math.max(0, unresolvedInClosedPeriodsNanoUsd - lapsedNanoUsd) - claimedNanoUsd);
        lapsedNanoUsd += lapsing;
        book.countedOn(day).lapsedNanoUsd += lapsing;
    }

    /** Moves the periods to the start of an array with room to spare, and returns by how much they moved. */
    private int makeRoomForPeriod() {
        int moved = openPeriodsStart;
        int length = openPeriodsEnd - moved;
        long[] target =
                4 * moved > length + 2 ? openPeriods : new long[Math.max(FIRST_PERIODS_ROOM, length + length / 2 + 2)];
        System.arraycopy(openPeriods, moved, target, 0, length);
        openPeriods = target;
        openPeriodsStart = 0;
        openPeriodsEnd = length;
        return moved;
    }

    private boolean addToPeriod(long period, long nanoUsd) {
        int next = openPeriodsEnd;
        while (next > openPeriodsStart && openPeriods[next - 2] > period) {
            next -= 2;
        }
        if (next > openPeriodsStart && openPeriods[next - 2] == period) {
            openPeriods[next - 1] += nanoUsd;
            return false;
        }
        next -= openPeriodsEnd + 2 > openPeriods.length ? makeRoomForPeriod() : 0;
        System.arraycopy(openPeriods, next, openPeriods, next + 2, openPeriodsEnd - next);
        openPeriods[next] = period;
        openPeriods[next + 1] = nanoUsd;
        openPeriodsEnd += 2;
        return true;
    }
}
