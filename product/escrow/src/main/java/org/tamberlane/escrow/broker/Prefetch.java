package org.tamberlane.escrow.broker;

import java.util.List;
import org.tamberlane.escrow.lease.Lease;
import org.tamberlane.escrow.message.Report;

/**
 * Reads what a renewal is about to change, and changes nothing. A report mostly waits for memory, one object after
 * another, while in these short loops the processor waits for many at once.
 */
final class Prefetch {
    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long sum;

    void reports(Lease<BidderAccount> lease, List<Report> reports) {
        var accounts = new BidderAccount[reports.size()];
        for (int i = 0; i < accounts.length; i++) {
            accounts[i] =
                    lease.account(reports.get(i).campaign(), reports.get(i).generation());
        }
        long read = 0;
        for (BidderAccount account : accounts) {
            read += account == null ? 0 : account.queuedNanoUsd + account.pool.unspentNanoUsd();
        }
        for (BidderAccount account : accounts) {
            read += account == null ? 0 : account.pool.touch();
        }
        sum += read;
    }
}
