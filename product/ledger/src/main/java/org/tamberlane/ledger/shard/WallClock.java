package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.SteadyClock;
import org.tamberlane.node.Watcher;

/**
 * Logs this replica's wall time each second, and at once under a new leader, whose books may be an outage behind. The
 * books start a day when most replicas have passed its midnight. The settings in its fleet file go along, as its vote.
 */
public final class WallClock {
    private static final Logger LOG = LoggerFactory.getLogger(WallClock.class);
    private static final long SECOND_MILLIS = 1000;
    /** No campaign can start before a majority has reported, so a report that fails is soon made again. */
    private static final long RETRY_MILLIS = 200;

    private final Semaphore newLeaders = new Semaphore(0);
    private final SteadyClock clock = new SteadyClock(System.currentTimeMillis(), System.nanoTime());
    private final Thread thread;

    public WallClock(String self, Supplier<BooksSettings> settings, HostedShard shard) {
        shard.log().onNewLeader(newLeaders::release);
        thread = Watcher.start("wall-clock", () -> {
            while (true) {
                var _ = newLeaders.tryAcquire(report(self, settings.get(), shard), TimeUnit.MILLISECONDS);
                newLeaders.drainPermits();
            }
        });
    }

    public void close() {
        thread.interrupt();
    }

    /** Returns the milliseconds until the next report. */
    private long report(String self, BooksSettings settings, HostedShard shard) {
        try {
            shard.report(new TimeCommand.WallTime(
                    self,
                    clock.read(System.currentTimeMillis(), System.nanoTime()),
                    shard.log().status().members(),
                    settings));
            // On the second, since midnights are.
            return SECOND_MILLIS - Math.floorMod(System.currentTimeMillis(), SECOND_MILLIS);
        } catch (IOException e) {
            LOG.debug("Could not log the wall time", e);
            return RETRY_MILLIS;
        }
    }
}
