package org.tamberlane.escrow.quorum;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.LoggedMembers;

/**
 * What a replica knows of its shard's Raft group.
 *
 * @param leader the replica itself if it leads, the leader if it hears that and can send to it, and otherwise null
 * @param members empty until it has caught up, since it may pass through lists whose nodes are long gone
 * @param gated it takes no entries: it has restarted, and its peers have yet to say how far their logs reach, or its disk
 *     hangs, or it has no leader and its calls reach too few to elect one
 * @param logged null until it has caught up
 */
public record ReplicaView(
        long term,
        @Nullable String leader,
        List<String> members,
        boolean gated,
        @Nullable LoggedMembers logged) {
    /** For members that never change. */
    public ReplicaView(long term, @Nullable String leader, List<String> members, boolean gated) {
        this(term, leader, members, gated, null);
    }
}
