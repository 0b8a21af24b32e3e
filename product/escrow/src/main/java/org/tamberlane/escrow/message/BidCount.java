package org.tamberlane.escrow.message;

/** A number of bids of one {@link Bid#source}. */
public record BidCount(int source, long bids) {}
