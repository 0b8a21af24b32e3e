package org.tamberlane.node.config;

import java.nio.file.Path;

/** The settings that every node has. */
public sealed interface NodeConfig permits LedgerConfig, BrokerConfig, BidderConfig, ProfilesConfig {
    String name();

    Role role();

    String region();

    /** The local address that all its listeners bind. */
    String listen();

    /** Serves health checks and metrics, and on a ledger node the admin API. */
    int httpPort();

    Path dataDir();

    default Address listenOn(int port) {
        return new Address(listen(), port);
    }
}
