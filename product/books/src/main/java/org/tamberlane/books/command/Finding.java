package org.tamberlane.books.command;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the leader of an earlier release found in its win log, of a bid that was past the horizon. Only old entries have it.
 *
 * @param asOf how many such wins the books had recorded or corrected when the search began
 * @param certain false if the part of the win log that could hold it has expired
 * @param recorded null if it was not found
 */
public record Finding(
        BidKey bid, long asOf, boolean certain, @Nullable RecordedWin recorded) {
    static void write(WireWriter out, Finding finding) {
        out.record(finding.bid, BidKey::write).number(finding.asOf).flag(finding.certain);
        out.optional(finding.recorded, RecordedWin::write);
    }

    static Finding read(WireReader in) {
        return new Finding(in.record(BidKey::read), in.amount(), in.flag(), in.optional(RecordedWin::read));
    }
}
