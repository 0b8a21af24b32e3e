package org.tamberlane.escrow.message;

import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A number of bids of one {@link Bid#source}, in one of the {@link Windows}. */
public record BidCount(int source, long bids, int window) {
    public BidCount(int source, long bids) {
        this(source, bids, Windows.ORDINARY);
    }

    static void write(WireWriter out, BidCount count) {
        out.number(count.source()).number(count.bids());
        if (out.fills() || count.window() != Windows.ORDINARY) {
            out.number(count.window());
        }
    }

    static BidCount read(WireReader in) {
        return new BidCount(
                in.index(),
                in.number(),
                in.more() ? (int) WireReader.upTo(Windows.COUNT - 1, in.number()) : Windows.ORDINARY);
    }
}
