package org.tamberlane.escrow.message;

/** What a campaign bids on and with. Only the ledger and the bidders read the offer's bytes. */
public record Definition(long sequence, int campaign, byte[] offer) implements Feed.Item {}
