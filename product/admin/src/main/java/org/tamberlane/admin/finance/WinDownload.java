package org.tamberlane.admin.finance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.WinRow;
import org.tamberlane.escrow.message.Bid;

/** Sends wins in order. Making the text is most of the work, so a few batches are written at once on other threads. */
final class WinDownload {
    private static final int BATCH_ROWS = 1_000;
    private static final int BATCH_BYTES = 400 * BATCH_ROWS;
    private static final int BATCHES_AHEAD = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 4);
    private static final List<String> COLUMNS = List.of(
            "bid_id",
            "campaign",
            "creative",
            "day",
            "exchange",
            "request_id",
            "imp_id",
            "bid_time",
            "notice_time",
            "cost",
            "charged",
            "written_off",
            "flags",
            "cursor");

    private record Line(WinRow win, String cursor) {}

    private final Table.Format format;
    private final OutputStream out;
    private final Queue<CompletableFuture<ByteArrayOutputStream>> ahead = new ArrayDeque<>();
    private List<Line> batch = new ArrayList<>();

    WinDownload(Table.Format format, OutputStream out) throws IOException {
        this.format = format;
        this.out = out;
        new Table(format, COLUMNS, out).headings().finish();
    }

    void add(WinRow win, String cursor) throws IOException {
        batch.add(new Line(win, cursor));
        if (batch.size() == BATCH_ROWS) {
            handOver(BATCHES_AHEAD);
        }
    }

    void finish() throws IOException {
        handOver(0);
    }

    private void handOver(int leaveAhead) throws IOException {
        List<Line> lines = batch;
        batch = new ArrayList<>();
        ahead.add(CompletableFuture.supplyAsync(() -> text(lines), Thread::startVirtualThread));
        while (ahead.size() > leaveAhead) {
            ahead.remove().join().writeTo(out);
        }
    }

    private ByteArrayOutputStream text(List<Line> lines) {
        try {
            var text = new ByteArrayOutputStream(BATCH_BYTES);
            var table = new Table(format, COLUMNS, text);
            for (Line line : lines) {
                write(line.win(), table).text(line.cursor());
            }
            table.finish();
            return text;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Table write(WinRow win, Table table) throws IOException {
        Bid bid = win.bid();
        return table.text(bid.id())
                .text(win.campaign())
                .text(bid.creative())
                .text(win.day().toString())
                .text(bid.exchange())
                .text(bid.requestId())
                .text(bid.impId())
                .text(Instant.ofEpochMilli(bid.timeMillis()).toString())
                .text(Instant.ofEpochMilli(win.notice().timeMillis()).toString())
                .money(win.costNanos())
                .money(win.chargedNanos())
                .money(win.writtenOffNanos())
                .words(win.flags());
    }
}
