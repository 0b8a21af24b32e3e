package org.tamberlane.node;

/** A node behind a load balancer, with which it talks through the checks of its readiness. Any thread may call it. */
public interface Balanced {
    int MOST_WEIGHT = 1_000;

    /** How many new connections it should get, against the others, from 1 to {@link #MOST_WEIGHT}. */
    int weight();

    /** Hears what share of its connections the others have room for, each second. Zero says that the load is even. */
    void advise(double share);
}
