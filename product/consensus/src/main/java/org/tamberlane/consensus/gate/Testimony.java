package org.tamberlane.consensus.gate;

/** What a peer with a log of its own, a witness, tells a replica that has just started. */
public record Testimony(long term, Position last, boolean leads) {}
