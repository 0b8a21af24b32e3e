package org.tamberlane.consensus.transport;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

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

    /** What a replica shows its peers, and which of theirs it admits, whichever of them dials. */
    public record Tls(KeyManager keys, TrustManager peers) {}
}
