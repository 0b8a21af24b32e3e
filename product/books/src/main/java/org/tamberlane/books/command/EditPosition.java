package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A place in the order of one shard's edits. A write that carries one as its fence loosens nothing that was set after it.
 *
 * @param epoch the books' tag, since a restore takes the count back
 * @param count of the writes and stops so far
 */
public record EditPosition(long epoch, long count) {
    /** In no books' past, so as a fence it lets nothing be loosened. */
    public static final EditPosition UNKNOWN = new EditPosition(0, Long.MAX_VALUE);

    public static void write(WireWriter out, EditPosition position) {
        out.number(position.epoch).number(position.count);
    }

    public static EditPosition read(WireReader in) {
        return new EditPosition(in.number(), in.amount());
    }
}
