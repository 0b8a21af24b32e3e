package org.tamberlane.consensus;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/**
 * One replica's place in the cluster.
 *
 * @param members every replica's name, this one's included, with the {@code host:port} at which this one reaches it
 * @param snapshotEveryBytes how much log a shard applies between snapshots
 */
public record ReplicaSettings(
        String name,
        Path directory,
        InetSocketAddress listen,
        Map<String, String> members,
        Tls tls,
        long snapshotEveryBytes) {

    /** PEM files. Replicas admit only peers with a certificate from this authority. */
    public record Tls(Path authority, Path certificate, Path key) {}
}
