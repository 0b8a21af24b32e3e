package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.BlockLog;

class WinScansTest {
    private static final long DAY_MILLIS = 86_400_000;

    /** By row. */
    private final TreeMap<Long, Integer> days = new TreeMap<>();

    private BlockLog log;
    private WinScans scans;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        log = AdminEntriesTest.emptyBooks(folder).winLog();
        scans = new WinScans(log, 500);
    }

    @AfterEach
    void close() throws IOException {
        log.close();
    }

    @Test
    void onceTheLogHasBeenReadADaysScanReadsLittleElse() throws Exception {
        for (int block = 0; block < 2_000; block++) {
            append(List.of(block / 100, block / 100, block / 100));
        }
        assertThat(scan(0, onDay(7))).hasSize(6_000);
        assertThat(scan(0, onDay(7))).hasSizeBetween(300, 400);
    }

    /** Some rows are dated far from their neighbours, as late wins and those of a wrong clock are. */
    @Test
    void noScanMissesAWantedRowOrTheLastOne() throws Exception {
        var random = new SplittableRandom(3);
        for (int today = 0; today < 40; today++) {
            int usual = today;
            long firstOfDay = log.endOffset();
            for (int block = random.nextInt(1, 30); block > 0; block--) {
                append(IntStream.range(0, random.nextInt(1, random.nextInt(20) == 0 ? 100 : 5))
                        .mapToObj(_ -> random.nextInt(50) == 0 ? random.nextInt(40) : usual)
                        .toList());
            }
            if (today == 10 || today == 25) {
                log.expireBefore(firstOfDay);
                days.headMap(firstOfDay).clear();
            }
            for (int turn = 0; turn < 10; turn++) {
                long from = random.nextBoolean() ? 0 : random.nextLong(days.lastKey() + 1);
                int day = random.nextInt(today + 1);
                List<Long> rows = scan(from, onDay(day));
                assertThat(rows).isSorted().doesNotHaveDuplicates().endsWith(days.lastKey());
                assertThat(days.tailMap(from).keySet()).containsAll(rows);
                assertThat(rows.stream().filter(row -> days.get(row) == day).toList())
                        .isEqualTo(days.tailMap(from).keySet().stream()
                                .filter(row -> days.get(row) == day)
                                .toList());
            }
        }
    }

    private static Predicate<WinSpan> onDay(int day) {
        return span -> span.leastDay() <= day && span.mostDay() >= day;
    }

    private List<Long> scan(long fromRow, Predicate<WinSpan> isWanted) throws Exception {
        List<Long> rows = new ArrayList<>();
        scans.scan(fromRow, isWanted, (row, _) -> rows.add(row));
        return rows;
    }

    private void append(List<Integer> daysOfRows) throws IOException {
        var run = new WinRows();
        long row = log.endOffset();
        for (int day : daysOfRows) {
            var bid = new Bid(0, 0, 1, day, 1, 0, row, 0, 40, 1_000_000, day * DAY_MILLIS, "default", "ad", "r", "1");
            run.add(new WinRow(
                    "c", new Notice(Notice.Kind.WIN, bid, 40, bid.timeMillis()), 40, WinRow.Timing.IN_WINDOW));
            days.put(row++, day);
        }
        log.append(
                days.size() * 60_000L,
                run.writeTo(new WireWriter(), Format.NEWEST).toBytes());
    }
}
