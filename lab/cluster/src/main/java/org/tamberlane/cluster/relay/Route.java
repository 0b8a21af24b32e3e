package org.tamberlane.cluster.relay;

/**
 * How one region reaches one port in another.
 *
 * @param port the loopback port that nodes in {@code from} dial
 * @param targetPort the loopback port that the node in {@code to} listens on
 */
public record Route(String from, String to, int port, int targetPort, int roundTripMillis) {}
