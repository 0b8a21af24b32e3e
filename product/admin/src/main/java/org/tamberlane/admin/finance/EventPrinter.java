package org.tamberlane.admin.finance;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.json.Json;

/** Clicks and conversions as the rows of a table. */
record EventPrinter(Table.Format format) implements Download.Printer<WinPrinter.Line> {
    static final List<String> COLUMNS =
            List.of("event", "bid_id", "campaign", "creative", "exchange", "time", "value", "day", "cursor");

    @Override
    public void print(List<WinPrinter.Line> lines, OutputStream text) throws IOException {
        var table = new Table(format, COLUMNS, text);
        var times = new TimeText();
        for (WinPrinter.Line line : lines) {
            WinRow row = line.win();
            table.text(Json.name(row.notice().kind()))
                    .text(row.bid().id())
                    .text(row.campaign())
                    .text(line.creative().isEmpty() ? null : line.creative())
                    .text(row.bid().exchange())
                    .text(times.of(row.timeMillis()))
                    .money(row.notice().costNanoUsd())
                    .text(row.day().toString())
                    .text(line.cursor());
        }
        table.finish();
    }
}
