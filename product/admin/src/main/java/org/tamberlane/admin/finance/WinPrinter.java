package org.tamberlane.admin.finance;

import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.escrow.message.Bid;

/** Wins as the rows of a table. */
record WinPrinter(Table.Format format, Advertisers reader) implements Download.Printer<WinPrinter.Line> {
    static final List<String> COLUMNS = List.of(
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
            "cursor",
            "exchange_cost",
            "exchange_currency",
            "fees");

    record Line(WinRow win, String creative, String cursor) {}

    @Override
    public void print(List<Line> lines, OutputStream text) throws IOException {
        var table = new Table(format, COLUMNS, text, reader);
        var times = new TimeText();
        Map<LocalDate, String> days = new HashMap<>();
        for (Line line : lines) {
            WinRow win = line.win();
            Bid bid = win.bid();
            table.text(bid.id())
                    .text(win.campaign())
                    .text(line.creative())
                    .text(days.computeIfAbsent(win.day(), LocalDate::toString))
                    .text(bid.exchange())
                    .text(bid.requestId())
                    .text(bid.impId())
                    .text(times.of(bid.timeMillis()))
                    .text(times.of(win.notice().timeMillis()))
                    .money(win.costNanoUsd())
                    .money(win.chargedNanoUsd())
                    .money(win.writtenOffNanoUsd())
                    .words(win.flags())
                    .text(line.cursor())
                    .money(win.exchangeCostNanos())
                    .text(Currencies.code(bid.foreign().currency()))
                    .money(win.feesNanoUsd());
        }
        table.finish();
    }
}
