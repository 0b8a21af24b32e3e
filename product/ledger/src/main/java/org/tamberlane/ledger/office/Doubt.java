package org.tamberlane.ledger.office;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A follower's word that it has stopped hearing the leader of a term.
 *
 * @param lastIndex the end of its log
 * @param fitToLead whether it would stand if chosen
 */
record Doubt(String replica, long term, long lastIndex, boolean fitToLead) {
    static Doubt decode(byte[] bytes) {
        var in = new WireReader(bytes);
        return new Doubt(in.text(), in.amount(), in.number(), in.flag());
    }

    byte[] encode() {
        return new WireWriter()
                .text(replica)
                .number(term)
                .number(lastIndex)
                .flag(fitToLead)
                .toBytes();
    }
}
