package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.command.Command;

/** Logs this replica's wall time each second. The books start a day when most replicas have passed its midnight. */
public final class WallClock {
    private static final Logger LOG = LoggerFactory.getLogger(WallClock.class);
    private static final long SECOND_MILLIS = 1000;
    /** No campaign can start before a majority has reported, so a report that fails is soon made again. */
    private static final Duration RETRY = Duration.ofMillis(200);

    private final Thread thread;

    public WallClock(String self, HostedShard shard) {
        thread = Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    report(self, shard);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    public void close() {
        thread.interrupt();
    }

    private static void report(String self, HostedShard shard) throws InterruptedException {
        try {
            shard.submitOnce(new Command.WallTime(
                    self, System.currentTimeMillis(), shard.log().status().members()));
            // On the second, since midnights are.
            Thread.sleep(SECOND_MILLIS - Math.floorMod(System.currentTimeMillis(), SECOND_MILLIS));
        } catch (IOException e) {
            LOG.debug("Could not log the wall time", e);
            Thread.sleep(RETRY);
        }
    }
}
