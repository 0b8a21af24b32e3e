package org.tamberlane.books.released;

import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A win row as formats 1 to 3 store it. */
public final class UnpackedRows {
    private static final Timing[] TIMINGS = Timing.values();

    private UnpackedRows() {}

    public static void write(WireWriter out, WinRow row) {
        out.text(row.campaign()).record(row.notice(), Notice::write);
        out.number(row.recorded().chargedNanoUsd()).choice(row.timing());
        if (out.has(Format.RECORDS)) {
            out.number(row.recorded().day() - row.bid().day())
                    .number(row.recorded().aboveBidNanoUsd());
            out.optional(row.corrected(), RecordedWin::write).number(row.ledgerMillis());
        }
    }

    public static WinRow read(WireReader in) {
        String campaign = in.text();
        Notice notice = in.record(Notice::read);
        long chargedNanoUsd = in.amount();
        Timing timing = in.choice(TIMINGS);
        if (!in.more()) {
            return new WinRow(campaign, notice, chargedNanoUsd, timing);
        }
        var recorded = new RecordedWin(
                notice.bid().day() + (int) in.number(),
                notice.costNanoUsd(),
                chargedNanoUsd,
                in.amount(),
                timing,
                notice.kind());
        return new WinRow(campaign, notice, recorded, in.optional(RecordedWin::read), in.amount());
    }
}
