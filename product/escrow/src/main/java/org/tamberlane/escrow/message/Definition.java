package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What a campaign bids on and with. Only the ledger and the bidders read the offer's bytes, and the price in them may be older than the listing's. */
public record Definition(long sequence, int campaign, byte[] offer, String advertiser) implements Feed.Item {
    /** As the books keep it. They add the advertiser, which only the auction log needs, when they send it. */
    public Definition(long sequence, int campaign, byte[] offer) {
        this(sequence, campaign, offer, "");
    }

    public static void write(WireWriter out, Definition definition) {
        out.number(definition.sequence()).number(definition.campaign()).bytes(definition.offer());
        if (out.fills() || !definition.advertiser().isEmpty()) {
            out.text(definition.advertiser());
        }
    }

    public static Definition read(WireReader in) {
        return new Definition(in.amount(), in.index(), in.bytes(), in.more() ? in.text() : "");
    }
}
