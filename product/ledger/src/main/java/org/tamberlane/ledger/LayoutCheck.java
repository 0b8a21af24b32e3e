package org.tamberlane.ledger;

import java.io.IOException;
import org.tamberlane.node.StartCheck;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.Role;

/** Compares the fleet file with the ledger nodes' data folders that are on this machine. */
public final class LayoutCheck implements StartCheck {
    @Override
    public Role role() {
        return Role.LEDGER;
    }

    @Override
    public void check(FleetConfig fleet) throws IOException {
        for (LedgerConfig ledger : fleet.ledgers()) {
            new DataDir(ledger.dataDir()).requireLayout(fleet.shards());
        }
    }
}
