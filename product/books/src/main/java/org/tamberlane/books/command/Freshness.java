package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What keeps an edit that was held up on its way to the log from undoing a later one.
 *
 * @param untilMillis the ledger time after which it is {@link Result.Late}
 * @param yields a patch is stale if it would loosen a campaign that has changed since it was read
 */
public record Freshness(long untilMillis, boolean yields) {
    public static final Freshness ANY = new Freshness(Long.MAX_VALUE, false);

    static void write(WireWriter out, Freshness freshness) {
        out.number(freshness.untilMillis).flag(freshness.yields);
    }

    static Freshness read(WireReader in) {
        return new Freshness(in.amount(), in.flag());
    }
}
