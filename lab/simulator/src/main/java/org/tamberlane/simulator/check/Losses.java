package org.tamberlane.simulator.check;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.ShardState;

/** When one shard lost bidders and brokers, and so for how long the promise of their money's return lets it wait for a bidder. */
final class Losses {
    /** A bidder that has claimed nothing has the win window and this long to come back. */
    private static final long AWAY_MILLIS = 25_000;

    private static final long AWAY_AFTER_ELECTION_MILLIS = 15_000;

    /** What a stamp may be ahead of the ledger time at which its bidder was heard. */
    private static final long MOST_STAMP_LEAD_MILLIS = 5_000;

    /** Beside the win window, after which nothing is left of an earlier loss's money. */
    private static final long RETURNED_MILLIS = 45_000;

    private final NavigableSet<Long> heardMillis = new TreeSet<>();
    private final long windowMillis;
    private boolean windowHasChanged;
    private long gapMillis = Long.MIN_VALUE;

    Losses(long windowMillis) {
        this.windowMillis = windowMillis;
    }

    void committed(List<Command> entry, ShardState state) {
        long nowMillis = state.timeline().ledgerMillis();
        windowHasChanged |= nowMillis > 0 && state.timeline().settings().winWindowMillis() != windowMillis;
        for (Command command : entry) {
            if (command instanceof LeaseCommand.Renew renew
                    && renew.renewal().rollCall().lostStampMillis() > 0) {
                heardMillis.add(renew.renewal().rollCall().lostStampMillis() - TakenWins.STAMP_LEAD_MILLIS);
            } else if (command instanceof TimeCommand.Step step && step.afterGap()) {
                gapMillis = nowMillis;
            }
        }
        for (BrokerLease lease : state.leases()) {
            // It may be forgotten in the step that ends it.
            if (nowMillis - lease.renewedMillis() >= ReturnChecks.LEASE_MILLIS - TimeCommand.Step.LONGEST_MILLIS) {
                heardMillis.add(lease.renewedMillis());
            }
        }
    }

    /** Until which ledger time money must be kept for a bidder that died under this stamp. An earlier loss's money comes first. */
    long awaitedUntilMillis(long stampMillis) {
        long ownMillis = stampMillis - MOST_STAMP_LEAD_MILLIS;
        long fromMillis = ownMillis - windowMillis - RETURNED_MILLIS;
        long firstMillis = Math.min(ownMillis, Objects.requireNonNullElse(heardMillis.ceiling(fromMillis), ownMillis));
        boolean wasElection = gapMillis >= firstMillis - MOST_STAMP_LEAD_MILLIS;
        return windowHasChanged
                ? 0
                : firstMillis + windowMillis + (wasElection ? AWAY_AFTER_ELECTION_MILLIS : AWAY_MILLIS);
    }
}
