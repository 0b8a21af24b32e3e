package org.tamberlane.escrow.message;

/** What a campaign bids on and with. Only the ledger and the bidders read the offer's bytes, and the price in them may be older than the listing's. */
public record Definition(long sequence, int campaign, byte[] offer) implements Feed.Item {}
