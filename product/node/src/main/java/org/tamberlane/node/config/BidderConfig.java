package org.tamberlane.node.config;

import java.nio.file.Path;

/**
 * A bidder, made from the fleet file's template and its own command line.
 *
 * @param threads how many threads serve bid requests
 */
public record BidderConfig(
        String name, String region, String listen, int httpPort, int bidPort, int threads, Path dataDir)
        implements NodeConfig {
    @Override
    public Role role() {
        return Role.BIDDER;
    }
}
