package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
    private final CampaignBook book;
    private final Day day;
    private final BrokerLease lease;

    /** Pairs of an open period and its used less its resolved money, oldest first. */
    private final LongArrayList openPeriods = new LongArrayList();

    /** The reported totals, for snapshots: a lease changes the account's own before the page can be preserved. */
    private Report booked;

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
        this.booked = new Report(campaign, generation, 0, 0, 0, false, 0);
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
        booked = new Report(campaign, generation, usedNanos, returnedNanos, wantedNanos, urgent, 0);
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
        for (; closed < openPeriods.size() && openPeriods.getLong(closed) < firstOpenPeriod; closed += 2) {
            unresolvedInClosedPeriodsNanos += openPeriods.getLong(closed + 1);
            long lapsing = Math.max(0, unresolvedInClosedPeriodsNanos - lapsedNanos);
            lapsedNanos += lapsing;
            day.lapsedNanos += lapsing;
        }
        openPeriods.removeElements(0, closed);
        rebalance(0);
    }

    /** Brings the day's held money in line with this account's totals, and charges it in the same move. */
    void rebalance(long chargedNanos) {
        // Below zero only if a holder bid more than it reported, which must not stop the ledger.
        long held = Math.max(0, grantedNanos - returnedNanos - resolvedNanos - lapsedNanos);
        book.move(day, chargedNanos, held - heldNanos);
        lease.heldNanos += held - heldNanos;
        heldNanos = held;
        lease.noteWant(this);
        deleteIfSettled();
    }

    void deleteIfSettled() {
        if (heldNanos == 0 && !isCurrent() && !deleted) {
            deleted = true;
            book.accounts.remove(this);
            lease.remove(this);
        }
    }

    void forEachOpenPeriod(LongConsumer action) {
        for (int i = 0; i < openPeriods.size(); i += 2) {
            action.accept(openPeriods.getLong(i));
        }
    }

    void write(WireWriter out) {
        Parts.writeReport(out, booked);
        out.number(day.epochDay()).number(lease.id()).number(grantedNanos);
        out.number(unresolvedInClosedPeriodsNanos)
                .number(resolvedNanos)
                .number(lapsedNanos)
                .number(heldNanos);
        out.number(openPeriods.size());
        openPeriods.forEach((long value) -> out.number(value));
    }

    static LedgerAccount read(WireReader in, CampaignBook book, Leases leases) {
        Report report = Parts.readReport(in);
        var account = new LedgerAccount(
                book,
                report.generation(),
                Objects.requireNonNull(book.day(in.index())),
                Objects.requireNonNull(leases.get(in.amount())));
        account.grantedNanos = in.amount();
        account.booked = report;
        account.usedNanos = report.usedNanos();
        account.returnedNanos = report.returnedNanos();
        account.wantedNanos = report.wantedNanos();
        account.urgent = report.urgent();
        account.unresolvedInClosedPeriodsNanos = in.number();
        account.resolvedNanos = in.amount();
        account.lapsedNanos = in.amount();
        account.heldNanos = in.amount();
        for (int left = in.index(); left > 0; left--) {
            account.openPeriods.add(in.number());
        }
        return account;
    }

    private boolean addToPeriod(long period, long nanos) {
        int next = openPeriods.size();
        while (next > 0 && openPeriods.getLong(next - 2) > period) {
            next -= 2;
        }
        if (next > 0 && openPeriods.getLong(next - 2) == period) {
            openPeriods.set(next - 1, openPeriods.getLong(next - 1) + nanos);
            return false;
        }
        openPeriods.addElements(next, new long[] {period, nanos});
        return true;
    }
}
