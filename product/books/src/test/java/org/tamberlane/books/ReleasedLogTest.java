package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * After an upgrade each replica replays the old build's entries from a snapshot of its own, and all must come to the
 * same books and the same win log.
 *
 * <p>Each archive was written by the commit that it names; never make it again with a later one. That of f5b803d has
 * simulator runs, to which were added watermarks, priced repeats of unpriced wins, three more days and a win past the
 * horizon. That of 346d2d1 has simulator runs, and random stories of midnights, wrong dates, zone edits across the date
 * line, changes of the win window, restores, repeated edits, claims, late wins, corrections and write-offs. That of
 * 8187283 has simulator runs with corrections, write-offs and changes of the win window. That of b6e10370 has those,
 * wins past the horizon and a wrong date. Those of b37adb33 and 3ed93135 have those in format 6, and restores.
 * That of 996f03a2 has those in format 7, with groups, long windows and rates, and those of b3ad4fd6 and 76440c80 have
 * them in format 8. That of e0de861b has format 9, with final days' wins, spools, clicks and conversions.
 * That of e23659a7 has those in its revision 2, with fees.
 * {@code lab/samples/make.py} makes a new release's.
 */
class ReleasedLogTest {
    record Saved(int entriesApplied, byte[] snapshot) {}

    record Log(String name, List<byte[]> entries, List<Saved> snapshots, byte[] winRows) {
        @Override
        public String toString() {
            return name;
        }
    }

    static List<Log> logs() throws IOException {
        List<Log> logs = logsOf("f5b803d");
        logs.addAll(logsOf("346d2d1"));
        logs.addAll(logsOf("8187283"));
        logs.addAll(logsOf("b6e10370"));
        logs.addAll(logsOf("b37adb33"));
        logs.addAll(logsOf("3ed93135"));
        logs.addAll(logsOf("996f03a2"));
        logs.addAll(logsOf("b3ad4fd6"));
        logs.addAll(logsOf("76440c80"));
        logs.addAll(logsOf("e0de861b"));
        logs.addAll(logsOf("e23659a7"));
        return logs;
    }

    private static List<Log> logsOf(String commit) throws IOException {
        List<Log> logs = new ArrayList<>();
        try (var zip =
                new ZipInputStream(ReleasedLogTest.class.getResourceAsStream("/books/logs-of-" + commit + ".zip"))) {
            for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
                var in = new WireReader(zip.readAllBytes());
                logs.add(new Log(
                        commit + " " + file.getName(),
                        in.list(WireReader::bytes),
                        in.list(item -> new Saved(item.index(), item.bytes())),
                        in.bytes()));
            }
        }
        return logs;
    }

    @ParameterizedTest
    @MethodSource("logs")
    void replayWritesTheWinLogThatTheReleaseWrote(Log log) {
        assertThat(replay(new Books(), log.entries())).isNotEmpty().isEqualTo(log.winRows());
    }

    @ParameterizedTest
    @MethodSource("logs")
    void replicasAgreeWhicheverSnapshotTheyStartFrom(Log log) throws IOException {
        var history = new MemoryHistoryLog();
        var fromNothing = new Books(history);
        replay(fromNothing, log.entries());
        byte[] expected = upgraded(fromNothing);

        assertThat(log.snapshots()).hasSize(4);
        for (Saved saved : log.snapshots()) {
            Books books = Books.read(new ByteArrayInputStream(saved.snapshot()), history);
            int half = (saved.entriesApplied() + log.entries().size()) / 2;
            replay(books, log.entries().subList(saved.entriesApplied(), half));
            // This build may take a snapshot of its own before it has replayed all.
            books = Books.read(new ByteArrayInputStream(Story.bytes(books.capture())), history);
            replay(books, log.entries().subList(half, log.entries().size()));

            assertThat(upgraded(books))
                    .as("from entry %d", saved.entriesApplied())
                    .isEqualTo(expected);
        }
    }

    @Test
    void theLogsOfCampaignsWithFeesChargeThemAgain() throws IOException {
        assertThat(logsOf("e23659a7"))
                .filteredOn(log -> log.name().contains("fees"))
                .isNotEmpty()
                .allSatisfy(log -> {
                    var books = new Books();
                    List<WinRow> rows = new ArrayList<>();
                    log.entries().forEach(entry -> books.apply(entry, rows::add));
                    assertThat(rows).anyMatch(row -> row.feesNanoUsd() > 0);
                });
    }

    private static byte[] replay(Books books, List<byte[]> entries) {
        var rows = new WireWriter();
        entries.forEach(entry -> books.apply(
                entry,
                row -> WinRows.write(
                        rows, List.of(row), books.state().timeline().format())));
        return rows.toBytes();
    }

    private static byte[] upgraded(Books books) {
        books.apply(List.of(), _ -> {});
        return Story.bytes(books.capture());
    }
}
