package org.tamberlane.auction;

import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;

/** Encodes responses in one format. */
public interface ResponseEncoder {
    /** The response with the first {@code count} bids, which are at least one. It is valid until the next call. */
    Output<?> encode(Bid[] bids, int count, ExchangeSettings exchange);
}
