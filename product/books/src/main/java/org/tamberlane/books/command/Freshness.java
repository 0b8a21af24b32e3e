package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What keeps an edit that was held up on its way to the log from undoing a later one.
 *
 * @param untilMillis the ledger time after which it is {@link Result.Late}
 */
public record Freshness(long untilMillis) {
    public static final Freshness ANY = new Freshness(Long.MAX_VALUE);

    static void write(WireWriter out, Freshness freshness) {
        out.number(freshness.untilMillis);
    }

    static Freshness read(WireReader in) {
        return new Freshness(in.amount());
    }
}
