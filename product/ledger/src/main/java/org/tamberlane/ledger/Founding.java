package org.tamberlane.ledger;

import java.io.IOException;
import java.nio.file.Path;
import org.tamberlane.consensus.Replica;
import org.tamberlane.node.config.FleetConfig;

/** The only way to an empty ledger. A node that was not prepared here can only join one that exists. */
public final class Founding {
    private Founding() {}

    public static void init(Path configFile, String name) throws IOException {
        FleetConfig fleet = FleetConfig.read(configFile);
        DataDir dataDir = new DataDir(fleet.ledger(name).dataDir());
        dataDir.requireUnused();
        dataDir.claim(fleet.shards());
        Replica.prepare(dataDir.log(), name, "an init");
        Replica.found(dataDir.log(), fleet.shards());
    }
}
