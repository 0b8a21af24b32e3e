package org.tamberlane.bidder.bid;

/**
 * A campaign in the index, as the wallet knows it.
 *
 * @param slot its place in the index, dense across shards
 * @param revision the definition that was indexed
 */
public record Listed(int shard, int number, int slot, long revision) {}
