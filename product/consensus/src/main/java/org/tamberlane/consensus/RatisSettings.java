package org.tamberlane.consensus;

import java.util.Map;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.tamberlane.consensus.transport.ReplicaSettings;

/** Where this project departs from Ratis's defaults, and why. */
final class RatisSettings {
    private static final Map<String, String> VALUES = Map.ofEntries(
            // Replicas are up to 150 ms apart, so many appends must be in flight.
            Map.entry("raft.grpc.flow.control.window", "32MB"),
            Map.entry("raft.server.rpc.timeout.min", "600ms"),
            Map.entry("raft.server.rpc.timeout.max", "900ms"),
            // The default doubles the entries to record the commit index, a guard that the gate makes needless.
            Map.entry("raft.server.log.log-metadata.enabled", "false"),
            // That path tells appends in flight apart by index alone, whatever their term.
            Map.entry("raft.server.log.append-entries.compose.enabled", "false"),
            // ShardRepair has dealt with damage. The other policy cuts a file off wherever a read of it fails.
            Map.entry("raft.server.log.corruption.policy", "EXCEPTION"),
            // By default a process that was frozen for a minute shuts Raft down.
            Map.entry("raft.server.close.threshold", "3650d"),
            // By default a deposed leader sits out for 10 s.
            Map.entry("raft.server.leaderelection.leader.step-down.wait-time", "2s"),
            Map.entry("raft.server.read.option", "LINEARIZABLE"),
            // Ratis confirms a leader once for each commit index. Leadership does so for each read.
            Map.entry("raft.server.read.leader.heartbeat-check.enabled", "false"),
            Map.entry("raft.server.read.timeout", "5s"),
            // A follower is locked while it writes a chunk.
            Map.entry("raft.server.log.appender.snapshot.chunk.size.max", "1MB"),
            Map.entry("raft.server.log.appender.buffer.byte-limit", (ReplicatedLog.MAX_ENTRY_BYTES + 4096) + "B"),
            Map.entry("raft.server.log.write.buffer.size", (ReplicatedLog.MAX_ENTRY_BYTES + 8192) + "B"),
            Map.entry("raft.server.log.segment.cache.num.max", "2"),
            // A new member is admitted only when it is close behind. It answers heartbeats even while it takes a
            // snapshot.
            Map.entry("raft.server.staging.catchup.gap", "200"),
            Map.entry("raft.server.staging.timeout", "15s"),
            // The transport brings its own thread.
            Map.entry("raft.grpc.server.boss-group.size", "0"),
            Map.entry("raft.grpc.server.worker-group.size", "0"),
            Map.entry("raft.grpc.client.worker-group.size", "0"));

    private static final int SEGMENT_BYTES = 16 << 20;

    /** For one segment of each shard. The heap holds up to three of each. */
    private static final int ALL_SEGMENTS_BYTES = 8 * SEGMENT_BYTES;

    private RatisSettings() {}

    static RaftProperties of(ReplicaSettings settings, int shards) {
        RaftProperties properties = new RaftProperties();
        VALUES.forEach(properties::set);
        properties.set("raft.server.log.segment.size.max", Math.min(SEGMENT_BYTES, ALL_SEGMENTS_BYTES / shards) + "B");
        GrpcConfigKeys.Server.setHost(properties, settings.listen().getHostString());
        GrpcConfigKeys.Server.setPort(properties, settings.listen().getPort());
        return properties;
    }
}
