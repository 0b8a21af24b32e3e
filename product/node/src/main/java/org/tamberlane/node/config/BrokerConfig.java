package org.tamberlane.node.config;

import java.nio.file.Path;

/**
 * A broker.
 *
 * @param host where bidders reach it
 */
public record BrokerConfig(
        String name, String region, String host, String listen, int httpPort, int linkPort, Path dataDir)
        implements NodeConfig {
    @Override
    public Role role() {
        return Role.BROKER;
    }

    public Address linkAddress() {
        return new Address(host, linkPort);
    }
}
