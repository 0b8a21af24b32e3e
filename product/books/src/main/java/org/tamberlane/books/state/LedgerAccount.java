package org.tamberlane.books.state;

import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.LargeWant;

/** One account, for readers. It is valid until the books next change. */
public final class LedgerAccount {
    private final Accounts accounts;
    private final int row;

    LedgerAccount(Accounts accounts, int row) {
        this.accounts = accounts;
        this.row = row;
    }

    public CampaignBook book() {
        return accounts.book(row);
    }

    public Day day() {
        return accounts.day(row);
    }

    public BrokerLease lease() {
        return accounts.lease(row);
    }

    public int generation() {
        return accounts.rows.getInt(row, Accounts.GENERATION);
    }

    /** See {@link Windows}. */
    public int window() {
        return Windows.of(generation());
    }

    public long grantedNanoUsd() {
        return accounts.rows.get(row, Accounts.GRANTED);
    }

    public long usedNanoUsd() {
        return accounts.rows.get(row, Accounts.USED);
    }

    public long returnedNanoUsd() {
        return accounts.rows.get(row, Accounts.RETURNED);
    }

    public long heldNanoUsd() {
        return accounts.rows.get(row, Accounts.HELD);
    }

    /** The part of the held money that is not known to have been bid. */
    public long leasedNanoUsd() {
        return accounts.leasedNanoUsd(row);
    }

    /** Wanted, and not yet granted. */
    public long unmetNanoUsd() {
        return accounts.unmetNanoUsd(row);
    }

    /** The same for large bids, which is none unless it can be granted money. */
    public LargeWant unmetLargeWant() {
        return isCurrent() ? accounts.unmetLargeWant(row) : LargeWant.NONE;
    }

    /** Whether requests are waiting for what is wanted. */
    public boolean isUrgent() {
        return accounts.has(row, Accounts.URGENT);
    }

    /** Whether it can still be granted money. */
    public boolean isCurrent() {
        return accounts.isCurrent(row);
    }
}
