package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The running total granted to one account. */
public record Grant(int campaign, int generation, long grantedNanoUsd) {
    public static void write(WireWriter out, Grant grant) {
        out.number(grant.campaign()).number(grant.generation()).number(grant.grantedNanoUsd());
    }

    public static Grant read(WireReader in) {
        return new Grant(in.index(), in.index(), in.number());
    }
}
