package org.tamberlane.books.wins;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.released.UnpackedRows;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.IdRun;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeRun;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The rows of one log entry as bytes, in the shard's format, as every replica must write the same whatever its build.
 * Each row has at least one byte. An instance is one run of packed rows, which it either writes or reads.
 */
public final class WinRows implements WinSink {
    // A packed row starts with a bit for each part that follows its notice.
    private static final int CAMPAIGN = 1;
    private static final int LEDGER_TIME = 2;

    /** Without it, the row is a win that was charged in time, on its bid's day, up to its bid. */
    private static final int RECORDED = 4;

    private final NoticeRun notices = NoticeRun.ofWinRows();
    private final NoticeFields fields = new NoticeFields();
    private final IdRun campaignIds = new IdRun();
    private final Int2ObjectMap<String> campaignByNumber = new Int2ObjectOpenHashMap<>();
    /** The rows are packed before their format is known, so a tagged field must be absent until the upgrade. */
    private final WireWriter packed = new WireWriter().forRows().inFormat(Format.TAGGED_FIELDS);

    private long ledgerMillis;
    private int size;

    public static void write(WireWriter out, List<WinRow> rows, int format) {
        var run = new WinRows();
        rows.forEach(run::add);
        run.writeTo(out, format);
    }

    public boolean isEmpty() {
        return size == 0;
    }

    @Override
    public void add(WinRow row) {
        add(row.campaign(), fields.set(row.notice()), row.recorded(), row.corrected(), row.ledgerMillis());
    }

    @Override
    public void add(String campaign, NoticeFields notice, RecordedWin win, long rowMillis) {
        add(campaign, notice, win, null, rowMillis);
    }

    public WireWriter writeTo(WireWriter out, int format) {
        byte[] bytes = packed.toBytes();
        if (format < Format.PACKED_ROWS) {
            var in = new WireReader(bytes);
            for (var run = new WinRows(); !in.atEnd(); ) {
                out.header(format).record(run.readPacked(in), UnpackedRows::write);
            }
        } else if (!isEmpty()) {
            out.header(format)
                    .record(bytes, (record, all) -> record.number(size).raw(all, 0, all.length));
        }
        return out;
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

    private void add(
            String campaign, NoticeFields notice, RecordedWin win, @Nullable RecordedWin corrected, long rowMillis) {
        boolean named = campaign.equals(campaignByNumber.put(notice.campaign(), campaign));
        boolean usual = corrected == null && isUsual(notice, win);
        int parts = (named ? 0 : CAMPAIGN) | (rowMillis == ledgerMillis ? 0 : LEDGER_TIME) | (usual ? 0 : RECORDED);
        notices.write(packed.number(parts), notice);
        if (!named) {
            campaignIds.write(packed, campaign);
        }
        if (rowMillis != ledgerMillis) {
            ledgerMillis = rowMillis;
            packed.number(ledgerMillis);
        }
        if (!usual) {
            packed.record(win, RecordedWin::write).optional(corrected, RecordedWin::write);
        }
        size++;
    }

    private WinRow readPacked(WireReader in) {
        int parts = in.index();
        notices.read(in, fields);
        Notice notice = fields.notice();
        if ((parts & CAMPAIGN) != 0) {
            campaignByNumber.put(notice.bid().campaign(), campaignIds.read(in));
        }
        String campaign = campaignByNumber.get(notice.bid().campaign());
        if (campaign == null || parts > (CAMPAIGN | LEDGER_TIME | RECORDED)) {
            throw new MalformedException("a win row has no campaign, or an unknown part");
        }
        ledgerMillis = (parts & LEDGER_TIME) == 0 ? ledgerMillis : in.amount();
        return (parts & RECORDED) == 0
                ? new WinRow(campaign, notice, usually(fields), null, ledgerMillis)
                : new WinRow(
                        campaign, notice, in.record(RecordedWin::read), in.optional(RecordedWin::read), ledgerMillis);
    }

    /** A record's own {@code equals} would take a twentieth of a win's time. */
    private static boolean isUsual(NoticeFields notice, RecordedWin win) {
        RecordedWin usual = usually(notice);
        return win.day() == usual.day()
                && win.costNanoUsd() == usual.costNanoUsd()
                && win.chargedNanoUsd() == usual.chargedNanoUsd()
                && win.aboveBidNanoUsd() == usual.aboveBidNanoUsd()
                && win.timing() == usual.timing()
                && win.basis() == usual.basis()
                && win.fees().millionths() == usual.fees().millionths();
    }

    private static RecordedWin usually(NoticeFields notice) {
        return RecordedWin.of(notice, notice.day(), RecordedWin.grossNanoUsd(notice), Timing.IN_WINDOW);
    }
}
