package org.tamberlane.node.config;

import java.util.List;

/**
 * The keys that verify notices, and the one of them that signs new bids.
 *
 * @param signWith the id of one of the keys
 */
public record Signing(int signWith, List<SigningKey> keys) {}
