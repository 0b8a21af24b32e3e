package org.tamberlane.ledger.wins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.WinRows;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.leader.WinSearch;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

/** A log of four files, an hour apart. Bid {@code n} is made and won in hour {@code n}. */
@Timeout(60)
class WinFinderTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path folder;

    private BlockLog log;
    private WinFinder finder;

    @BeforeEach
    void fill() throws IOException {
        log = new BlockLog(new Segments(folder, Segments.WINS), _ -> Optional.empty(), _ -> {});
        finder = new WinFinder(log);
        for (int hour = 1; hour <= 4; hour++) {
            append(bid(hour, hour), hour);
        }
    }

    @AfterEach
    void close() throws IOException {
        log.close();
    }

    @Test
    void findsABidWheneverItWasRecordedAlsoAfterAnEarlierSearch() throws Exception {
        assertThat(search(bid(2, 2), bid(20, 2)))
                .extracting(finding -> finding.bid().number(), finding -> finding.recorded() != null, Finding::certain)
                .containsExactlyInAnyOrder(tuple(2L, true, true), tuple(20L, false, true));

        append(bid(20, 2), 4);

        assertThat(search(bid(20, 2)).getFirst().recorded()).isNotNull();
    }

    @Test
    void aDamagedFileStopsOnlyTheSearchesThatNeedIt() throws Exception {
        Files.write(folder.resolve("%019d.wins".formatted(0)), new byte[10]);

        assertThat(search(bid(30, 3))).extracting(Finding::certain).containsExactly(true);
        assertThat(search(bid(1, 1))).isEmpty();
    }

    @Test
    void itCannotRuleOutABidFromBeforeTheOldestFile() throws Exception {
        log.segments().dropBefore(log.segments().read(0).getLast().endOffset());

        assertThat(search(bid(1, 1), bid(30, 3)))
                .extracting(finding -> finding.bid().number(), Finding::certain)
                .containsExactlyInAnyOrder(tuple(1L, false), tuple(30L, true));
    }

    private List<Finding> search(Bid... bids) throws InterruptedException {
        var search = new WinSearch(Arrays.asList(bids), Bid::stampMillis, 0);
        finder.start(search);
        while (!search.hasEnded()) {
            Thread.sleep(5);
        }
        return search.findings();
    }

    private void append(Bid bid, int hour) throws IOException {
        var notice = new Notice(Notice.Kind.WIN, bid, 1, 0);
        var out = new WireWriter();
        var row = new WinRow(
                "c",
                notice,
                RecordedWin.of(new NoticeFields().set(notice), 0, 1, WinRow.Timing.IN_WINDOW),
                null,
                hour * HOUR);
        WinRows.write(out, List.of(row), Format.NEWEST);
        log.append(hour * HOUR, out.toBytes());
    }

    private static Bid bid(long number, int hour) {
        return new Bid(0, 0, 1, 0, 1, 0, number, hour * HOUR, 1, 1, 0, "e", "c", "r", "i");
    }
}
