package org.tamberlane.node;

import java.net.InetAddress;

/** A node behind a load balancer, with which it talks through the checks of its readiness. Any thread may call it. */
public interface Balanced {
    int MOST_WEIGHT = 1_000;

    /** How many new connections it should get, against the others, from 1 to {@link #MOST_WEIGHT}. */
    int weight();

    /**
     * Hears what share of its connections the others have room for, each second. Zero says that the load is even. Anyone may
     * say so, and so it must affect only the connections that come from the {@code balancer}'s address.
     */
    void advise(InetAddress balancer, double share);
}
