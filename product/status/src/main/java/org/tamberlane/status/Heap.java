package org.tamberlane.status;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A bidder's heap. Each figure is zero if it does not say.
 *
 * @param mostBytes the most that it may take
 * @param neededBytes what it would need for all the campaigns and models that it has been given, by its own count
 * @param storedBytes the size of those campaigns as stored
 */
public record Heap(long mostBytes, long neededBytes, long storedBytes) {
    public static final Heap UNKNOWN = new Heap(0, 0, 0);

    void write(WireWriter out) {
        if (mostBytes > 0) {
            out.number(mostBytes).number(neededBytes).number(storedBytes);
        }
    }

    static Heap read(WireReader in) {
        return new Heap(in.more() ? in.amount() : 0, in.more() ? in.amount() : 0, in.more() ? in.amount() : 0);
    }
}
