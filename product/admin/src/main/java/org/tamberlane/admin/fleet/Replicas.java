package org.tamberlane.admin.fleet;

import java.util.List;
import java.util.function.Supplier;
import org.tamberlane.status.NodeReport;

/**
 * What this ledger node knows of itself and its peers, without waiting for any of them.
 *
 * @param reachable the names of the other ledger nodes that answer it
 * @param leaders the name of each shard's leader, in order of shard; empty text where it has none
 */
public record Replicas(Supplier<NodeReport> self, Supplier<List<String>> reachable, Supplier<List<String>> leaders) {
    public boolean leadsFirstShard() {
        return leaders.get().getFirst().equals(self.get().name());
    }
}
