package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.tamberlane.escrow.lease.Account;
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
    private final Day day;
    private final BrokerLease lease;

    /** Pairs of an open period and its used less its resolved money, oldest first. */
    private long[] openPeriods = LongArrays.EMPTY_ARRAY;

    private int openPeriodsEnd;

    // The reported totals, for snapshots: a lease changes the account's own before the page can be preserved.
    private long bookedUsedNanos;
    private long bookedReturnedNanos;
    private long bookedWantedNanos;
    private boolean bookedUrgent;

    // Its part in the campaign's sums.
    private long countedLeasedNanos;
    private int countedAsWanting;

    private long unresolvedInClosedPeriodsNanos;
    private long resolvedNanos;
    private long lapsedNanos;
    private long heldNanos;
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

    public long heldNanos() {
        return heldNanos;
    }

    /** The part of the held money that is not known to have been bid. */
    public long leasedNanos() {
        return Math.min(heldNanos, unspentNanos());
    }

    /** Whether it can still be granted money. */
    public boolean isCurrent() {
        return generation == book.listing.generation() && !lease.hasEnded();
    }

    /** Must follow each change of the reported totals. */
    void bookReport() {
        book.beforeChange();
        bookedUsedNanos = usedNanos;
        bookedReturnedNanos = returnedNanos;
        bookedWantedNanos = wantedNanos;
        bookedUrgent = urgent;
    }

    /** Dates newly used money, and says whether the period is new to this account. */
    boolean use(long period, long nanos) {
        day.usedNanos += nanos;
        return addToPeriod(period, nanos);
    }

    /** Counts a bid's first notice, and says whether the period is new to this account. */
    boolean resolve(long period, long reservedNanos) {
        resolvedNanos += reservedNanos;
        day.resolvedNanos += reservedNanos;
        return addToPeriod(period, -reservedNanos);
    }

    void closePeriodsBefore(long firstOpenPeriod) {
        if (deleted) {
            return;
        }
        book.beforeChange();
        int closed = 0;
        for (; closed < openPeriodsEnd && openPeriods[closed] < firstOpenPeriod; closed += 2) {
            unresolvedInClosedPeriodsNanos += openPeriods[closed + 1];
            long lapsing = Math.max(0, unresolvedInClosedPeriodsNanos - lapsedNanos);
            lapsedNanos += lapsing;
            day.lapsedNanos += lapsing;
        }
        openPeriodsEnd -= closed;
        System.arraycopy(openPeriods, closed, openPeriods, 0, openPeriodsEnd);
        rebalance(0);
    }

    /** Brings the day's held money in line with this account's totals, and charges it in the same move. */
    void rebalance(long chargedNanos) {
        // Below zero only if a holder bid more than it reported, which must not stop the ledger.
        long held = Math.max(0, grantedNanos - returnedNanos - resolvedNanos - lapsedNanos);
        book.move(day, chargedNanos, held - heldNanos);
        lease.heldNanos += held - heldNanos;
        heldNanos = held;
        recount();
    }

    /** Brings the campaign's sums in line with this account, and deletes it if it has settled. */
    void recount() {
        boolean current = isCurrent();
        long leased = current ? leasedNanos() : 0;
        int wanting = current && unmetNanos() > 0 ? 1 : 0;
        book.leasedNanos += leased - countedLeasedNanos;
        book.wantingAccounts += wanting - countedAsWanting;
        countedLeasedNanos = leased;
        countedAsWanting = wanting;
        if (heldNanos == 0 && !current && !deleted) {
            deleted = true;
            book.accounts.remove(this);
            lease.remove(this);
        }
    }

    /** Reads what a notice or a report will change. See {@link Prefetch}. */
    long touch() {
        return heldNanos + day.heldNanos + day.usedNanos + (openPeriodsEnd == 0 ? 0 : openPeriods[openPeriodsEnd - 1]);
    }

    void forEachOpenPeriod(LongConsumer action) {
        for (int i = 0; i < openPeriodsEnd; i += 2) {
            action.accept(openPeriods[i]);
        }
    }

    void write(WireWriter out) {
        Parts.writeReport(
                out,
                new Report(
                        campaign,
                        generation,
                        bookedUsedNanos,
                        bookedReturnedNanos,
                        bookedWantedNanos,
                        bookedUrgent,
                        0));
        out.number(day.epochDay()).number(lease.id()).number(grantedNanos);
        out.number(unresolvedInClosedPeriodsNanos)
                .number(resolvedNanos)
                .number(lapsedNanos)
                .number(heldNanos);
        out.number(openPeriodsEnd);
        for (int i = 0; i < openPeriodsEnd; i++) {
            out.number(openPeriods[i]);
        }
    }

    static LedgerAccount read(WireReader in, CampaignBook book, Leases leases) {
        Report report = Parts.readReport(in);
        var account = new LedgerAccount(
                book,
                report.generation(),
                Objects.requireNonNull(book.day(in.index())),
                Objects.requireNonNull(leases.get(in.amount())));
        account.grantedNanos = in.amount();
        account.usedNanos = report.usedNanos();
        account.returnedNanos = report.returnedNanos();
        account.wantedNanos = report.wantedNanos();
        account.urgent = report.urgent();
        account.bookReport();
        account.unresolvedInClosedPeriodsNanos = in.number();
        account.resolvedNanos = in.amount();
        account.lapsedNanos = in.amount();
        account.heldNanos = in.amount();
        for (int left = in.index(); left > 0; left--) {
            account.openPeriods = LongArrays.grow(account.openPeriods, account.openPeriodsEnd + 1);
            account.openPeriods[account.openPeriodsEnd++] = in.number();
        }
        return account;
    }

    private boolean addToPeriod(long period, long nanos) {
        int next = openPeriodsEnd;
        while (next > 0 && openPeriods[next - 2] > period) {
            next -= 2;
        }
        if (next > 0 && openPeriods[next - 2] == period) {
            openPeriods[next - 1] += nanos;
            return false;
        }
        openPeriods = LongArrays.grow(openPeriods, Math.max(FIRST_PERIODS_ROOM, openPeriodsEnd + 2));
        System.arraycopy(openPeriods, next, openPeriods, next + 2, openPeriodsEnd - next);
        openPeriods[next] = period;
        openPeriods[next + 1] = nanos;
        openPeriodsEnd += 2;
        return true;
    }
}
