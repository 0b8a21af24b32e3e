package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What a campaign bids on and with. Only the ledger and the bidders read the offer's bytes, and the price in them may be older than the listing's. */
public record Definition(long sequence, int campaign, byte[] offer) implements Feed.Item {
    public static void write(WireWriter out, Definition definition) {
        out.number(definition.sequence()).number(definition.campaign()).bytes(definition.offer());
    }

    public static Definition read(WireReader in) {
        return new Definition(in.amount(), in.index(), in.bytes());
    }
}
