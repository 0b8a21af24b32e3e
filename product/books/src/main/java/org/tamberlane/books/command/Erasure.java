package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Ends all that is known of a user from before: wins of earlier bids, and places in earlier uploads.
 *
 * @param wallMillis orders it among uploads and the user's other erasures, so it may have taken a false date from one of them
 */
public record Erasure(long user, long wallMillis) {
    public static void write(WireWriter out, Erasure erasure) {
        out.number(erasure.user).number(erasure.wallMillis);
    }

    public static Erasure read(WireReader in) {
        return new Erasure(in.number(), in.amount());
    }
}
