package org.tamberlane.books.command;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What must hold for a write of an audience, or an erasure, to be made.
 *
 * @param basedOnVersion as for a {@link CampaignWrite}
 * @param key under which it is made once
 * @param fence it is refused if what it changes was set after this
 */
public record Conditions(
        long basedOnVersion, long key, @Nullable EditPosition fence) {
    public static final Conditions NONE = new Conditions(CampaignWrite.ANY_VERSION, Command.NO_KEY, null);

    void write(WireWriter out) {
        out.number(basedOnVersion).number(key).optional(fence, EditPosition::write);
    }

    static Conditions read(WireReader in) {
        return in.more() ? new Conditions(in.number(), in.number(), in.optional(EditPosition::read)) : NONE;
    }
}
