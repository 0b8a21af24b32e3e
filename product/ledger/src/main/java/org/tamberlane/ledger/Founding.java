package org.tamberlane.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.Replica;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.ledger.shard.MachineClock;
import org.tamberlane.node.config.FleetConfig;

/** The only way to an empty ledger. A node that was not prepared here can only join one that exists. */
public final class Founding {
    private Founding() {}

    /**
     * Returns the time that the ledger will count on from.
     *
     * @param date today's in UTC, which this machine's clock must show if it is given
     */
    public static Instant init(Path configFile, String name, @Nullable LocalDate date) throws IOException {
        ClockReading clocks = new MachineClock().read();
        Instant now = Instant.ofEpochMilli(clocks.wallMillis());
        if (date != null && !date.equals(LocalDate.ofInstant(now, ZoneOffset.UTC))) {
            throw new UserError("this machine's clock shows " + now + ", which is not on " + date);
        }
        FleetConfig fleet = FleetConfig.read(configFile);
        DataDir dataDir = new DataDir(fleet.ledger(name).dataDir());
        dataDir.requireUnused();
        dataDir.claim(fleet.shards());
        dataDir.saveInitClocks(clocks);
        Replica.prepare(dataDir.log(), name, "an init");
        Replica.found(dataDir.log(), fleet.shards());
        return now;
    }
}
