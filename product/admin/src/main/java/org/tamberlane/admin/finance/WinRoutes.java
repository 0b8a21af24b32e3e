package org.tamberlane.admin.finance;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.wins.WinRow;

/**
 * Downloads the win log's wins or its events, one shard after another. Each line's cursor holds the next row of every shard, so it resumes at
 * any node, and also fetches just the wins that came since.
 */
public record WinRoutes(Shards shards) {
    private static final int BATCH_ROWS = 1_000;
    private static final String[] PARAMETERS = {"campaign", "day", "exchange", "from", "to", "after", "format"};

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/wins", call -> download(call, false), PARAMETERS).scoped(),
                Route.get("/v1/events", call -> download(call, true), PARAMETERS)
                        .scoped());
    }

    private void download(Call call, boolean ofEvents) throws IOException {
        Predicate<WinRow> wanted = WinFilter.of(call.query());
        Optional<WinCursor.Given> after = call.query()
                .parsed(
                        "after",
                        "the cursor of a line of this ledger's wins",
                        text -> WinCursor.Given.parse(text, shards.all().size()));
        List<Shard> asked =
                call.query().text("campaign").map(id -> List.of(shards.of(id))).orElse(shards.all());
        shards.catchUp(call.seen());
        if (call.advertisers().isLimited()) {
            call.query()
                    .text("campaign")
                    .ifPresent(id -> call.readCampaign(
                            shards, id, books -> books.reports().advertiserOf(id)));
        }
        if (after.isEmpty()) {
            for (Shard shard : asked) {
                WinFilter.requireKept(call, shard);
            }
        }
        WinCursor cursor = after.isPresent()
                ? WinCursor.resuming(after.get(), shards.all(), asked)
                : WinCursor.first(shards.all());

        Table.Format format = call.format().orElse(Table.Format.JSONL);
        OutputStream out = call.reply().stream(format.contentType());
        new Table(format, ofEvents ? EventPrinter.COLUMNS : WinPrinter.COLUMNS, out, call.advertisers())
                .headings()
                .finish();
        var download = new Download<WinPrinter.Line>(
                out, BATCH_ROWS, ofEvents ? new EventPrinter(format) : new WinPrinter(format, call.advertisers()));
        var last = new Last();
        Map<String, Boolean> isOwn = new HashMap<>();
        for (Shard shard : asked) {
            int index = shards.all().indexOf(shard);
            LongFunction<String> cursorAt = cursor.textFor(index);
            long fromRow = cursor.nextRow(index);
            var creatives = new CreativeIds(shard);
            shard.scanWins(fromRow, WinFilter.spansOf(call.query(), ofEvents), (row, win) -> {
                // Its wins may have expired while the earlier shards were sent.
                boolean isFirst = cursor.nextRow(index) == fromRow;
                if (isFirst && after.isEmpty()) {
                    WinFilter.requireKept(call, shard);
                } else if (isFirst && fromRow > 0) {
                    cursor.requireKept(index, fromRow);
                }
                cursor.moveTo(index, row + 1);
                if (!win.isAddition()
                        && win.isEvent() == ofEvents
                        && wanted.test(win)
                        && (!call.advertisers().isLimited()
                                || isOwn.computeIfAbsent(
                                        win.campaign(), id -> call.advertisers().own(shard, id)))) {
                    if (last.line != null) {
                        download.add(last.line);
                    }
                    last.line = new WinPrinter.Line(win, creatives.of(win), cursorAt.apply(row + 1));
                    last.shard = index;
                    last.nextRow = row + 1;
                }
            });
        }
        if (last.line != null) {
            download.add(new WinPrinter.Line(
                    last.line.win(),
                    last.line.creative(),
                    cursor.textFor(last.shard).apply(last.nextRow)));
        }
        download.finish();
    }

    /** Held back, so that its cursor can pass the later shards' rows that the filter left out. Those may expire. */
    private static final class Last {
        WinPrinter.@Nullable Line line;
        int shard;
        long nextRow;
    }
}
