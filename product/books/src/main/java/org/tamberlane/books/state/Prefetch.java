package org.tamberlane.books.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Report;

/**
 * Reads the accounts that a batch is about to change, and changes nothing. Applying a notice or a report mostly waits
 * for memory, one object after another. In these short loops the processor waits for many at once.
 */
final class Prefetch {
    private final Leases leases;
    private final Outcomes outcomes;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    Prefetch(Leases leases, Outcomes outcomes) {
        this.outcomes = outcomes;
        this.leases = leases;
    }

    void notices(List<Notice> notices) {
        var accounts = new LedgerAccount[notices.size()];
        int found = 0;
        boolean hasWins = false;
        for (Notice notice : notices) {
            found += add(
                    accounts,
                    found,
                    leases.get(notice.bid().brokerLease()),
                    notice.bid().campaign());
            hasWins |= notice.kind() != Notice.Kind.FINAL_LOSS;
        }
        read(accounts, found);
        sum += outcomes.won.touch(notices) + outcomes.lost.touch(notices);
        if (hasWins) {
            readForWins(accounts, found);
        }
    }

    void reports(long lease, List<Report> reports) {
        var accounts = new LedgerAccount[reports.size()];
        int found = 0;
        BrokerLease held = leases.get(lease);
        for (Report report : reports) {
            found += add(accounts, found, held, report.campaign());
        }
        read(accounts, found);
        long read = 0;
        for (int i = 0; i < found; i++) {
            CampaignBook book = accounts[i].book();
            read += book.terms.totalNanoUsd()
                    + book.listing.generation()
                    + book.days.today().epochDay();
        }
        sum += read;
    }

    private static int add(LedgerAccount[] accounts, int place, @Nullable BrokerLease lease, int campaign) {
        LedgerAccount account = lease == null ? null : lease.newestAccount(campaign);
        if (account == null) {
            return 0;
        }
        accounts[place] = account;
        return 1;
    }

    private void read(LedgerAccount[] accounts, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += accounts[i].touchOwn();
        }
        for (int i = 0; i < count; i++) {
            read += accounts[i].touch();
        }
        sum += read;
    }

    private void readForWins(LedgerAccount[] accounts, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            CampaignBook book = accounts[i].book();
            read += book.days.today().epochDay() + book.terms.totalNanoUsd();
        }
        for (int i = 0; i < count; i++) {
            read += accounts[i].day().totals.touch()
                    + accounts[i].book().terms.id().length();
        }
        sum += read;
    }
}
