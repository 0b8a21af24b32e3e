package org.tamberlane.simulator.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/**
 * Checks that a shard's wall time is up to date once the faults have ended.
 *
 * <p>After a majority has booted, the time rests on wall clocks. If it then takes a slow one to make up a majority, the
 * shard must heed that, since the others may be the wrong ones. It makes up the loss at a millisecond a second, and only
 * in this case is it given the time for that.
 */
public final class LagChecks implements Observer {
    private static final long MOST_LAG_MILLIS = 5_000;

    /** A clock that is further behind has leapt, and must not be heeded. */
    private static final long HEEDED_MILLIS = 10_000;

    private static final long HEARD_MILLIS = 3_000;

    private final World world;
    private final int shard;
    private final Map<String, Long> silentAtByReplica = new HashMap<>();
    private boolean hasLostTime;

    /** The slowest that a majority's clocks have been since. */
    private long slowMillis;

    public LagChecks(World world, int shard) {
        this.world = world;
        this.shard = shard;
    }

    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        if (number != shard) {
            return;
        }
        Timeline timeline = books.state().timeline();
        hasLostTime |= timeline.wallClock().awaitsTime();
        for (Command command : entry) {
            if (hasLostTime && command instanceof TimeCommand.WallTime report) {
                silentAtByReplica.put(report.replica(), timeline.ledgerMillis() + HEARD_MILLIS);
                noteSlowMajority(timeline.ledgerMillis());
            }
        }
    }

    /** May run the world on for hours, so it must come last. */
    public void checkCaughtUp() {
        long lagMillis = lagMillis();
        if (lagMillis > MOST_LAG_MILLIS && lagMillis <= MOST_LAG_MILLIS + slowMillis) {
            world.nodes().forEach(node -> node.drift(0));
            var _ = world.scheduler().runUntil(() -> lagMillis() <= MOST_LAG_MILLIS, 1_000 * slowMillis);
        }
        if (lagMillis() > MOST_LAG_MILLIS) {
            throw new Violation("the ledger's wall time is still %d ms behind", lagMillis());
        }
    }

    private void noteSlowMajority(long ledgerMillis) {
        long[] errors = world.ledgers().stream()
                .filter(node -> silentAtByReplica.getOrDefault(node.name(), -1L) >= ledgerMillis)
                .mapToLong(LedgerNode::wallErrorMillis)
                .sorted()
                .toArray();
        int spare = errors.length - (world.ledgers().size() / 2 + 1);
        if (spare >= 0 && errors[spare] >= -HEEDED_MILLIS) {
            slowMillis = Math.max(slowMillis, -errors[spare]);
        }
    }

    private long lagMillis() {
        return world.wallMillis() - world.shards().get(shard).books().reports().wallMillis();
    }
}
