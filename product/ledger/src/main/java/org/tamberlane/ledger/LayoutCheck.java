package org.tamberlane.ledger;

import java.io.IOException;
import java.util.List;
import org.tamberlane.consensus.storage.ShardFolder;
import org.tamberlane.ledger.folder.DataDir;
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

    @Override
    public List<String> warnings(FleetConfig fleet) throws IOException {
        for (LedgerConfig ledger : fleet.ledgers()) {
            List<String> members = new ShardFolder(new DataDir(ledger.dataDir()).log(), 0).members();
            if (!members.isEmpty() && members.size() != fleet.ledgers().size()) {
                return List.of(
                        "ledgers: lists %d nodes, and the ledger has %d: %s. Listing a node or leaving one out changes no vote; see `ledger add` and `ledger remove`"
                                .formatted(fleet.ledgers().size(), members.size(), String.join(", ", members)));
            }
        }
        return List.of();
    }
}
