package org.tamberlane.node.config;

/**
 * What every bidder starts from, since the fleet file does not list them.
 *
 * @param threads zero for one a processor
 */
public record BidderTemplate(String listen, int httpPort, int bidPort, int threads) {}
