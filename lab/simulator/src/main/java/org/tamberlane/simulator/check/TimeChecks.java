package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tamberlane.books.Books;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/** Checks the ledger's clocks against true time, and that a silent broker's money comes back when promised. */
public final class TimeChecks implements Observer {
    public static final long LEASE_MILLIS = 10_000;

    /** Money returns within this, plus the win window, of its lease expiring. */
    public static final long RETURN_MILLIS = 30_000;

    /** The furthest that a right wall clock is off. */
    public static final long WALL_SKEW_MILLIS = 500;

    public static final long DRIFT_PER_MILLION = 10_000;

    private final World world;
    private final Tally tally;
    private final List<Set<Long>> expiredByShard = new ArrayList<>();

    public TimeChecks(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
        world.shards().forEach(_ -> expiredByShard.add(new HashSet<>()));
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        Timeline timeline = books.state().timeline();
        long trueMillis = world.scheduler().millis();
        if (timeline.ledgerMillis() > trueMillis + trueMillis * DRIFT_PER_MILLION / 1_000_000) {
            throw new Violation("ledger time ran fast: %d ms in %d", timeline.ledgerMillis(), trueMillis);
        }
        if (timeline.wallMillis() > world.wallMillis() + WALL_SKEW_MILLIS) {
            throw new Violation("the ledger's wall time is %d ms ahead", timeline.wallMillis() - world.wallMillis());
        }
        for (CampaignBook book : books.state().campaigns()) {
            if (book.today().startMillis() > world.wallMillis() + WALL_SKEW_MILLIS) {
                throw new Violation(
                        "%s opened %s early", book.terms().id(), book.today().date());
            }
        }
        for (BrokerLease lease : books.state().leases()) {
            long expiredForMillis = timeline.ledgerMillis() - lease.renewedMillis() - LEASE_MILLIS;
            if (expiredForMillis >= 0 && !lease.accounts().isEmpty()) {
                tally.add(Figure.EXPIRED_LEASES, expiredByShard.get(shard).add(lease.id()) ? 1 : 0);
                long afterWindowMillis =
                        expiredForMillis - world.layout().settings().winWindowMillis();
                tally.add(Figure.WORST_RETURN_AFTER_WINDOW_MILLIS, afterWindowMillis);
                if (afterWindowMillis > RETURN_MILLIS) {
                    throw new Violation(
                            "lease %d still holds money %d ms after it expired", lease.id(), expiredForMillis);
                }
            }
        }
    }
}
