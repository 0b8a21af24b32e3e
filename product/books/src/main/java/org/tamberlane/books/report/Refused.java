package org.tamberlane.books.report;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The prices, each up to its bid, of the wins that were refused as past the horizon and are booked on one day.
 *
 * @param nanoUsd what counts against that day's budget and the total budget
 * @param earlierNanoUsd what counts against the total budget alone, since its own, final day had room for it. It is
 *     less what went on record after the day that shows it became final, and so may be negative.
 */
public record Refused(long nanoUsd, long earlierNanoUsd) {
    public static final Refused NONE = new Refused(0, 0);

    public void write(WireWriter out) {
        out.number(nanoUsd).number(earlierNanoUsd);
    }

    /** From the end of a record, which may leave it out. */
    public static Refused read(WireReader in) {
        return in.more() ? new Refused(in.amount(), in.more() ? in.number() : 0) : NONE;
    }
}
