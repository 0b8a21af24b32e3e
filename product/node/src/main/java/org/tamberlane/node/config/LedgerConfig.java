package org.tamberlane.node.config;

import java.nio.file.Path;

/**
 * A ledger node, which holds a replica of every shard.
 *
 * @param host where other nodes reach it
 * @param linkPort for brokers and other ledger nodes
 */
public record LedgerConfig(
        String name, String region, String host, String listen, int httpPort, int linkPort, int raftPort, Path dataDir)
        implements NodeConfig {
    @Override
    public Role role() {
        return Role.LEDGER;
    }

    public Address linkAddress() {
        return new Address(host, linkPort);
    }

    public Address raftAddress() {
        return new Address(host, raftPort);
    }
}
