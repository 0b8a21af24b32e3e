package org.tamberlane.node;

import org.tamberlane.node.config.NodeConfig;

/** The running work of a ledger node, broker or bidder. */
@FunctionalInterface
public interface Service {
    /** Called once on SIGTERM, when the node already reports unready. The process exits when it returns. */
    void drain() throws Exception;

    /** Starts the work and returns. */
    @FunctionalInterface
    interface Starter<C extends NodeConfig> {
        Service start(Node<C> node) throws Exception;
    }
}
