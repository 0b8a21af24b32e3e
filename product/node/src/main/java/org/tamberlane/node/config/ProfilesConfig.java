package org.tamberlane.node.config;

import java.nio.file.Path;

/**
 * The node that feeds a region's store of users.
 *
 * @param host where bidders reach it, if it is that store itself
 */
public record ProfilesConfig(
        String name, String region, String host, String listen, int httpPort, int linkPort, Path dataDir)
        implements NodeConfig {
    @Override
    public Role role() {
        return Role.PROFILES;
    }

    public Address linkAddress() {
        return new Address(host, linkPort);
    }
}
