package org.tamberlane.books;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.released.UnpackedRows;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.IdRun;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NoticeRun;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The rows of one log entry as bytes, in the shard's format, as every replica must write the same whatever its build.
 * Each row has at least one byte. An instance is one run of packed rows, which it either writes or reads.
 */
public final class WinRows {
    // A packed row starts with a bit for each part that follows its notice.
    private static final int CAMPAIGN = 1;
    private static final int LEDGER_TIME = 2;

    /** Without it, the row is a win that was charged in time, on its bid's day, up to its bid. */
    private static final int RECORDED = 4;

    private final NoticeRun notices = new NoticeRun(false);
    private final IdRun campaignIds = new IdRun();
    private final Int2ObjectMap<String> campaignByNumber = new Int2ObjectOpenHashMap<>();
    private long ledgerMillis;

    private WinRows() {}

    public static void write(WireWriter out, List<WinRow> rows, int format) {
        if (format < Format.PACKED_ROWS) {
            rows.forEach(row -> out.header(format).record(row, UnpackedRows::write));
        } else if (!rows.isEmpty()) {
            out.header(format).record(rows, (fields, all) -> fields.list(all, new WinRows()::writePacked));
        }
    }

    /** Reads what any number of calls to {@link #write} have left. */
    public static List<WinRow> read(WireReader in) {
        List<WinRow> rows = new ArrayList<>();
        while (!in.atEnd()) {
            if (in.header("win row") < Format.PACKED_ROWS) {
                rows.add(in.record(UnpackedRows::read));
            } else {
                rows.addAll(in.record(fields -> fields.list(new WinRows()::readPacked)));
            }
        }
        return rows;
    }

    private void writePacked(WireWriter out, WinRow row) {
        boolean named = row.campaign().equals(campaignByNumber.put(row.bid().campaign(), row.campaign()));
        boolean usual = isUsual(row);
        int parts = (named ? 0 : CAMPAIGN)
                | (row.ledgerMillis() == ledgerMillis ? 0 : LEDGER_TIME)
                | (usual ? 0 : RECORDED);
        notices.write(out.number(parts), row.notice());
        if (!named) {
            campaignIds.write(out, row.campaign());
        }
        if (row.ledgerMillis() != ledgerMillis) {
            ledgerMillis = row.ledgerMillis();
            out.number(ledgerMillis);
        }
        if (!usual) {
            out.record(row.recorded(), RecordedWin::write).optional(row.corrected(), RecordedWin::write);
        }
    }

    private WinRow readPacked(WireReader in) {
        int parts = in.index();
        Notice notice = notices.read(in);
        if ((parts & CAMPAIGN) != 0) {
            campaignByNumber.put(notice.bid().campaign(), campaignIds.read(in));
        }
        String campaign = campaignByNumber.get(notice.bid().campaign());
        if (campaign == null || parts > (CAMPAIGN | LEDGER_TIME | RECORDED)) {
            throw new MalformedException("a win row has no campaign, or an unknown part");
        }
        ledgerMillis = (parts & LEDGER_TIME) == 0 ? ledgerMillis : in.amount();
        return (parts & RECORDED) == 0
                ? new WinRow(campaign, notice, usually(notice), null, ledgerMillis)
                : new WinRow(
                        campaign, notice, in.record(RecordedWin::read), in.optional(RecordedWin::read), ledgerMillis);
    }

    /** A record's own {@code equals} would take a twentieth of a win's time. */
    private static boolean isUsual(WinRow row) {
        RecordedWin win = row.recorded();
        RecordedWin usual = usually(row.notice());
        return !row.isCorrection()
                && win.day() == usual.day()
                && win.costNanoUsd() == usual.costNanoUsd()
                && win.chargedNanoUsd() == usual.chargedNanoUsd()
                && win.aboveBidNanoUsd() == usual.aboveBidNanoUsd()
                && win.timing() == usual.timing()
                && win.basis() == usual.basis();
    }

    private static RecordedWin usually(Notice notice) {
        return RecordedWin.of(notice, notice.bid().day(), RecordedWin.priceNanoUsd(notice), Timing.IN_WINDOW);
    }
}
