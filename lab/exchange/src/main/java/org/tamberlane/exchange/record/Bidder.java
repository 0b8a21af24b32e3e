package org.tamberlane.exchange.record;

/** A node to which requests and notices were sent. */
public record Bidder(String name, String region) {}
