package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.TimeCommand.WallTime.Taken;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.node.Watcher;

/**
 * Logs this replica's clocks each second, and at once under a new leader, whose books may be an outage behind. The
 * books start a day when most replicas have passed its midnight. Its settings and fingerprints of keys go along, as its vote.
 */
public final class ClockReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ClockReporter.class);
    private static final long SECOND_MILLIS = 1000;
    /** No campaign can start before a majority has reported, so a report that fails is soon made again. */
    private static final long RETRY_MILLIS = 200;

    private final Semaphore newLeaders = new Semaphore(0);
    private final MachineClock clock = new MachineClock();
    private final InitClocks initClocks;
    private final Thread thread;

    /** Is asked only until the ledger is founded. */
    public interface InitClocks {
        /** The clocks at {@code ledger init} or {@code ledger restore}, if either prepared this node. */
        @Nullable
        ClockReading read() throws IOException;
    }

    public ClockReporter(
            String self,
            Supplier<BooksSettings> settings,
            Supplier<KeyPins> keyPins,
            LongSupplier userKey,
            HostedShard shard,
            InitClocks initClocks)
            throws IOException {
        this.initClocks = initClocks;
        shard.log().onNewLeader(newLeaders::release);
        thread = Watcher.start("wall-clock", () -> {
            while (true) {
                var _ = newLeaders.tryAcquire(
                        report(self, settings.get(), keyPins.get(), userKey.getAsLong(), shard), TimeUnit.MILLISECONDS);
                newLeaders.drainPermits();
            }
        });
    }

    public void close() {
        thread.interrupt();
    }

    /** Returns the milliseconds until the next report. */
    private long report(String self, BooksSettings settings, KeyPins keyPins, long userKey, HostedShard shard) {
        try {
            boolean isFirst = shard.books().awaitsFirstClocks();
            long seenMillis = shard.books().wallMillis();
            ClockReading now = clock.read();
            ClockReading clocks = isFirst ? founding(now) : now;
            shard.report(new TimeCommand.WallTime(
                    self,
                    clocks,
                    seenMillis,
                    shard.log().status().members(),
                    settings,
                    keyPins,
                    userKey,
                    now.follows(clocks) ? Taken.NOW : Taken.BEFORE_BOOT));
            // On the second, since midnights are.
            return SECOND_MILLIS - Math.floorMod(System.currentTimeMillis(), SECOND_MILLIS);
        } catch (IOException e) {
            LOG.debug("Could not log the wall time", e);
            return RETRY_MILLIS;
        }
    }

    /** A ledger is founded on the time that its operator saw when preparing it, whatever the clocks have done since. */
    private ClockReading founding(ClockReading now) throws IOException {
        ClockReading atInit = initClocks.read();
        if (atInit == null) {
            return now;
        }
        long sinceMillis = now.monotonicMillis() - atInit.monotonicMillis();
        return now.follows(atInit)
                ? new ClockReading(atInit.wallMillis() + sinceMillis, now.boot(), now.monotonicMillis())
                : atInit;
    }
}
