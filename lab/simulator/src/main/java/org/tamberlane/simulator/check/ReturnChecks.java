package org.tamberlane.simulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.escrow.Windows;
import org.tamberlane.simulator.check.Tally.Figure;

/** Checks that a silent broker's money comes back after the window that it was leased under, but for what a backlog's own wins could claim. */
public final class ReturnChecks {
    public static final long LEASE_MILLIS = 10_000;

    /** Money returns within this, plus the win window, of its lease expiring. */
    public static final long RETURN_MILLIS = 30_000;

    /** A win may be claimed from memory and from the disk at once, or by two processes in turn. */
    private static final int MOST_CLAIMS_OF_A_WIN = 2;

    private record LeaseId(int shard, long id) {}

    private final TakenWins taken;
    private final Tally tally;
    private final Set<LeaseId> expired = new HashSet<>();
    private final Map<Integer, WindowHistory> windowsByShard = new HashMap<>();

    ReturnChecks(TakenWins taken, Tally tally) {
        this.taken = taken;
        this.tally = tally;
    }

    /** The longest that has been in force. */
    long longestWindowMillis() {
        return windowsByShard.values().stream()
                .mapToLong(WindowHistory::longestMillis)
                .max()
                .orElse(0);
    }

    void reported(int shard, TimeCommand.WallTime report) {
        windows(shard).reported(report);
    }

    void check(int shard, Books books) {
        long ledgerMillis = books.state().timeline().ledgerMillis();
        windows(shard)
                .observe(
                        books.state().leases(),
                        ledgerMillis,
                        books.state().timeline().settings().winWindowMillis());
        for (BrokerLease lease : books.state().leases()) {
            long expiredForMillis = ledgerMillis - lease.renewedMillis() - LEASE_MILLIS;
            if (expiredForMillis >= 0 && lease.accountCount() > 0) {
                tally.add(Figure.EXPIRED_LEASES, expired.add(new LeaseId(shard, lease.id())) ? 1 : 0);
                if (expiredForMillis > RETURN_MILLIS) {
                    checkHeld(lease, windows(shard), expiredForMillis, ledgerMillis);
                }
            }
        }
    }

    long claimableNanoUsd(String campaign, LongPredicate brokerLeases, long ledgerMillis) {
        return MOST_CLAIMS_OF_A_WIN * taken.claimableNanoUsd(campaign, brokerLeases, ledgerMillis);
    }

    /** How much longer than other money that of a long billing window may be held. */
    public static long longHoldMillis(long windowMillis) {
        return windowMillis + windowMillis / 60;
    }

    /** Its ordinary money. */
    static Map<String, Long> heldByCampaign(BrokerLease lease) {
        Map<String, Long> held = new TreeMap<>();
        lease.accounts().stream()
                .filter(account -> account.window() == Windows.ORDINARY)
                .forEach(account -> held.merge(account.book().terms().id(), account.heldNanoUsd(), Long::sum));
        return held;
    }

    private void checkHeld(BrokerLease lease, WindowHistory windows, long expiredForMillis, long ledgerMillis) {
        for (LedgerAccount account : lease.accounts()) {
            String campaign = account.book().terms().id();
            if (account.window() != Windows.ORDINARY
                    && expiredForMillis
                            > RETURN_MILLIS
                                    + windows.longestMillis()
                                    + longHoldMillis(Windows.leadMillis(account.window()))
                    && account.heldNanoUsd() > claimableNanoUsd(campaign, id -> id == lease.id(), ledgerMillis)) {
                throw new Violation(
                        "lease %d still holds %d of %s in a long window, %d ms after it expired",
                        lease.id(), account.heldNanoUsd(), campaign, expiredForMillis);
            }
        }
        heldByCampaign(lease).forEach((campaign, held) -> {
            long waiting = windows.waitingNanoUsd(lease, campaign, ledgerMillis - LEASE_MILLIS - RETURN_MILLIS);
            if (held > 0 && held <= waiting) {
                return;
            }
            long claimable = claimableNanoUsd(campaign, id -> id == lease.id(), ledgerMillis);
            if (held == 0 || held - waiting > claimable) {
                throw new Violation(
                        "lease %d still holds %d of %s %d ms after it expired; %d waits for its window, and waiting wins could claim %d",
                        lease.id(), held, campaign, expiredForMillis, waiting, claimable);
            }
        });
    }

    private WindowHistory windows(int shard) {
        return windowsByShard.computeIfAbsent(shard, _ -> new WindowHistory());
    }
}
