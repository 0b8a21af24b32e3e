package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A number of bids of one {@link Bid#source}. */
public record BidCount(int source, long bids) {
    static void write(WireWriter out, BidCount count) {
        out.number(count.source()).number(count.bids());
    }

    static BidCount read(WireReader in) {
        return new BidCount(in.index(), in.number());
    }
}
