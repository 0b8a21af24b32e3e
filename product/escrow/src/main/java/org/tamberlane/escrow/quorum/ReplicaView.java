package org.tamberlane.escrow.quorum;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of its shard's Raft group.
 *
 * @param leader the replica itself if it leads, the leader if it hears that and can send to it, and otherwise null
 * @param gated it has restarted, and takes no entries until its peers have said how far their logs reach
 */
public record ReplicaView(long term, @Nullable String leader, List<String> members, boolean gated) {}
