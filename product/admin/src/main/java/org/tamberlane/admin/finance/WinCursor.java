package org.tamberlane.admin.finance;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.report.EpochSpan;

/**
 * A place in the win log: the next row of every shard, and the oldest epoch that had all the rows before those. A restore
 * gives the numbers of lost rows to others, so a cursor outlives one only if the backup had all that it has passed.
 */
final class WinCursor {
    /** The first form has no epoch, and is that of books which began before epochs had tags. */
    private static final Pattern FORM = Pattern.compile("w(?:1|2_([0-9a-z]{1,13}))((?:_\\d{1,18})+)");

    private static final String UNTAGGED = "0";

    private final List<Shard> shards;
    private final List<List<EpochSpan>> epochsByShard;
    private final List<String> epochNames = new ArrayList<>();
    private final long[] nextRows;

    /** A cursor as a caller gives it. */
    record Given(String epoch, List<Long> nextRows) {
        static Given parse(String text, int shards) {
            Matcher parts = FORM.matcher(text);
            String[] rows = parts.matches() ? parts.group(2).substring(1).split("_", -1) : new String[0];
            if (rows.length != shards) {
                throw new IllegalArgumentException(text);
            }
            return new Given(
                    parts.group(1) == null ? UNTAGGED : parts.group(1),
                    Stream.of(rows).map(Long::valueOf).toList());
        }
    }

    private WinCursor(List<Shard> shards) {
        this.shards = shards;
        nextRows = new long[shards.size()];
        epochsByShard = shards.stream()
                .map(shard -> shard.read(books -> books.state().epochs()))
                .toList();
        // Shards are restored together, so they have equally many.
        int epochs = epochsByShard.stream().mapToInt(List::size).min().orElseThrow();
        for (int epoch = 0; epoch < epochs; epoch++) {
            long digest = 0;
            for (List<EpochSpan> ofShard : epochsByShard) {
                digest = digest * 1_000_003 + ofShard.get(epoch).tag();
            }
            epochNames.add(Long.toUnsignedString(digest, Character.MAX_RADIX));
        }
    }

    /** Before the oldest win that is kept. */
    static WinCursor first(List<Shard> shards) throws IOException {
        WinCursor cursor = new WinCursor(shards);
        for (int shard = 0; shard < shards.size(); shard++) {
            cursor.nextRows[shard] = cursor.firstRowFrom(shard, 0).orElse(0);
        }
        return cursor;
    }

    /** Throws a {@link Problem} if going on from there could skip a win in one of the shards that are asked for. */
    static WinCursor resuming(Given given, List<Shard> shards, List<Shard> asked) throws IOException {
        WinCursor cursor = new WinCursor(shards);
        int epoch = cursor.epochNames.lastIndexOf(given.epoch());
        for (int shard = 0; shard < shards.size(); shard++) {
            long row = given.nextRows().get(shard);
            if (epoch < 0 || !cursor.covers(epoch, shard, row)) {
                throw lost();
            }
            // The first form may have zero for a shard that its download had not come to.
            if (asked.contains(shards.get(shard)) && !(row == 0 && given.epoch().equals(UNTAGGED))) {
                cursor.requireKept(shard, row);
            }
            cursor.nextRows[shard] = row;
        }
        return cursor;
    }

    long nextRow(int shard) {
        return nextRows[shard];
    }

    void moveTo(int shard, long nextRow) {
        nextRows[shard] = nextRow;
    }

    /** The text of this cursor for each next row of one shard. */
    LongFunction<String> textFor(int shard) {
        int oldest = 0;
        for (int each = 0; each < nextRows.length; each++) {
            oldest = oldestEpochWith(each, nextRows[each], oldest);
        }
        int fromEpoch = oldest;
        List<String> starts = epochNames.stream()
                .map(name -> (name.equals(UNTAGGED) ? "w1" : "w2_" + name) + join(0, shard) + "_")
                .toList();
        String end = join(shard + 1, nextRows.length);
        return nextRow -> starts.get(oldestEpochWith(shard, nextRow, fromEpoch)) + nextRow + end;
    }

    private int oldestEpochWith(int shard, long nextRow, int fromEpoch) {
        int epoch = fromEpoch;
        while (epoch < epochNames.size() - 1 && !covers(epoch, shard, nextRow)) {
            epoch++;
        }
        return epoch;
    }

    private boolean covers(int epoch, int shard, long nextRow) {
        return nextRow <= epochsByShard.get(shard).get(epoch).winLogEnd();
    }

    /** A cursor follows a row, or stands before the first one kept. While that row is there, so are all later ones. */
    void requireKept(int shard, long nextRow) throws IOException {
        OptionalLong found = firstRowFrom(shard, Math.max(0, nextRow - 1));
        if (found.isPresent() ? found.getAsLong() > nextRow : nextRow > 0) {
            throw firstRowFrom(shard, 0).orElse(0) > nextRow
                    ? gone("is older than win_retention, so wins that came after it may have expired")
                    : lost();
        }
    }

    private OptionalLong firstRowFrom(int shard, long fromRow) throws IOException {
        try {
            shards.get(shard).scanWins(fromRow, (row, _) -> {
                throw new Found(row);
            });
            return OptionalLong.empty();
        } catch (Found found) {
            return OptionalLong.of(found.row);
        }
    }

    private String join(int from, int to) {
        return Arrays.stream(nextRows, from, to).mapToObj(row -> "_" + row).collect(Collectors.joining());
    }

    private static Problem lost() {
        return gone("has passed wins that this ledger lacks, since it was restored from a backup or founded anew");
    }

    private static Problem gone(String reason) {
        return new Problem(Problem.Status.GONE, "after " + reason + "; download again without it").about("after");
    }

    /** Ends a scan at its first row. */
    private static final class Found extends RuntimeException {
        private final long row;

        Found(long row) {
            super(null, null, false, false);
            this.row = row;
        }
    }
}
