package org.tamberlane.admin.finance;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Download;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.WinRow;

/**
 * Downloads the win log, one shard after another. Each line's cursor holds the next row of every shard, so it resumes at
 * any node, and also fetches just the wins that came since.
 */
public record WinRoutes(Shards shards) {
    private static final String CURSOR_FORMAT = "w1_";
    private static final int BATCH_ROWS = 1_000;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/wins", this::download, "campaign", "day", "exchange", "from", "to", "after", "format"));
    }

    private void download(Call call) throws IOException {
        Predicate<WinRow> wanted = WinFilter.of(call.query());
        long[] nextRows = call.query()
                .parsed("after", "the cursor of a line of this ledger's wins", this::parseCursor)
                .orElseGet(() -> new long[shards.all().size()]);
        shards.catchUp();
        Table.Format format = call.format().orElse(Table.Format.JSONL);
        OutputStream out = call.reply().stream(format.contentType());
        new Table(format, WinPrinter.COLUMNS, out).headings().finish();
        var download = new Download<>(out, BATCH_ROWS, new WinPrinter(format));
        for (int i = 0; i < nextRows.length; i++) {
            Shard shard = shards.all().get(i);
            if (!call.query()
                    .text("campaign")
                    .map(id -> shards.of(id).equals(shard))
                    .orElse(true)) {
                continue;
            }
            int index = i;
            String before = CURSOR_FORMAT + join(nextRows, 0, i, "%d_");
            String after = join(nextRows, i + 1, nextRows.length, "_%d");
            shard.scanWins(nextRows[i], (row, win) -> {
                nextRows[index] = row + 1;
                if (wanted.test(win)) {
                    download.add(new WinPrinter.Line(win, before + (row + 1) + after));
                }
            });
        }
        download.finish();
    }

    private static String join(long[] rows, int from, int to, String form) {
        return Arrays.stream(rows, from, to).mapToObj(form::formatted).collect(Collectors.joining());
    }

    private long[] parseCursor(String cursor) {
        if (!cursor.matches(CURSOR_FORMAT + "\\d+(_\\d+){" + (shards.all().size() - 1) + "}")) {
            throw new IllegalArgumentException(cursor);
        }
        return Stream.of(cursor.substring(CURSOR_FORMAT.length()).split("_"))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
