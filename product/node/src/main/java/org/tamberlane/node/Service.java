package org.tamberlane.node;

import org.tamberlane.node.config.NodeConfig;

/** The running work of a ledger node, broker or bidder. */
@FunctionalInterface
public interface Service {
    /** Called once on SIGTERM, when the node already reports unready. The process exits when it returns. */
    void drain() throws Exception;

    /**
     * Whether the drain may go on past its time limit for now, because it waits on purpose or because ending it would lose
     * data. Any thread may ask.
     */
    default boolean needsMoreTime() {
        return false;
    }

    /** Starts the work and returns. */
    @FunctionalInterface
    interface Starter<C extends NodeConfig> {
        Service start(Node<C> node) throws Exception;
    }
}
