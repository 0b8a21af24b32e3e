package org.tamberlane.ledger.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.report.LogOwners;

class BlockLogTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private static final Copies NOBODY = _ -> Optional.empty();

    @TempDir
    private Path folder;

    private BlockLog source;

    @BeforeEach
    void writeThreeHours() throws IOException {
        source = open("source", NOBODY);
        source.append(0, "a".getBytes(UTF_8));
        source.append(1, "b".getBytes(UTF_8));
        source.append(HOUR, "c".getBytes(UTF_8));
        source.append(2 * HOUR, "d".getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFileBeingWrittenComesBackIfItIsDeletedOrReplaced(boolean replaced) throws Exception {
        Path current = files("source").getLast();
        Path copy = Files.copy(current, folder.resolve("copy"));
        source.append(2 * HOUR, "e".getBytes(UTF_8));
        Files.delete(current);
        if (replaced) {
            Files.move(copy, current);
        }

        source.syncAndExpire(0);
        source.append(2 * HOUR, "f".getBytes(UTF_8));

        assertThat(rows(source, 0)).isEqualTo("abcdef");
    }

    @Test
    void anOldCopyThatOverwritesTheFileBeingWrittenInPlaceLeavesAHoleThatIsRepaired() throws Exception {
        BlockLog copy = copyOfSource();
        Path current = files("copy").getLast();
        byte[] old = Files.readAllBytes(current);
        for (String row : List.of("e", "f")) {
            Files.write(current, old);
            source.append(2 * HOUR, row.getBytes(UTF_8));
            copy.append(2 * HOUR, row.getBytes(UTF_8));
        }

        copy.syncAndExpire(0);

        assertThat(rows(copy, 0)).isEqualTo("abcdef");
    }

    @Test
    void anOlderFileThatGoesMissingDoesNotFailTheSnapshot() throws Exception {
        Files.delete(files("source").getFirst());

        source.syncAndExpire(0);

        assertThatThrownBy(() -> rows(source, 0)).hasMessageContaining("damaged at offset 0");
    }

    @Test
    void norDoesAMissingFolderWithNoFileOpen() throws Exception {
        var segments = new Segments(folder.resolve("gone"), Segments.HISTORY);
        Files.delete(folder.resolve("gone"));

        segments.sync();

        assertThat(folder.resolve("gone")).isDirectory();
    }

    @Test
    void filesThatAnEarlierReleaseNamedInItsLocalesDigitsOpen() throws Exception {
        for (Path file : files("source")) {
            var name = new StringBuilder();
            file.getFileName()
                    .toString()
                    .chars()
                    .forEach(c -> name.append((char) (Character.isDigit(c) ? c - '0' + 0x660 : c)));
            Files.move(file, file.resolveSibling(name.toString()));
        }

        assertThat(new Segments(folder.resolve("source"), Segments.WINS).read(0))
                .hasSize(2);
    }

    @Test
    @ResourceLock(Resources.LOCALE)
    void filesHaveTheSameNamesInAnyLocale() throws Exception {
        Locale before = Locale.getDefault();
        Locale.setDefault(Locale.of("ar", "EG"));
        try {
            open("arabic", NOBODY).append(0, "a".getBytes(UTF_8));
        } finally {
            Locale.setDefault(before);
        }

        assertThat(folder.resolve("arabic/0000000000000000000.wins")).exists();
    }

    @Test
    void aReplayAfterACrashWritesNothingTwice() throws Exception {
        long snapshotEnd = source.endOffset();
        source.append(2 * HOUR, "e".getBytes(UTF_8));
        source.append(2 * HOUR, "torn".getBytes(UTF_8));
        cut(files("source").getLast(), 2);

        BlockLog restarted = open("source", NOBODY);
        restarted.moveEnd(snapshotEnd, BlockLog.Filling.SINGLY);
        restarted.awaitUsable();
        assertThat(rows(restarted, 0)).isEqualTo("abcd");
        restarted.append(2 * HOUR, "e".getBytes(UTF_8));
        restarted.append(2 * HOUR, "torn".getBytes(UTF_8));

        assertThat(rows(restarted, 0)).isEqualTo("abcdetorn");
    }

    @Test
    void aScanResumesFromAnyOffset() throws Exception {
        assertThat(rows(source, Block.HEADER_BYTES)).isEqualTo("abcd");
        assertThat(rows(source, Block.HEADER_BYTES + 1)).isEqualTo("bcd");
        assertThat(rows(source, source.endOffset())).isEmpty();
    }

    @Test
    void aBlockLargerThanOneReadIsReadWhole() throws Exception {
        source.append(2 * HOUR, "x".repeat(5 << 20).getBytes(UTF_8));

        assertThat(rows(source, 0)).hasSize(4 + (5 << 20));
    }

    @Test
    void aRebuiltReplicaFetchesWhatRetentionHasKept() throws Exception {
        source.syncAndExpire(HOUR + 1);
        assertThat(rows(source, 0)).isEqualTo("cd");

        BlockLog rebuilt = copyOfSource();

        assertThat(rows(rebuilt, 0)).isEqualTo("cd");
    }

    @Test
    void aScanKeepsWhatItHasYetToReadFromExpiring() throws Exception {
        List<Long> times = new ArrayList<>();

        source.scan(0, source.endOffset(), block -> {
            times.add(block.timeMillis());
            source.syncAndExpire(3 * HOUR);
        });

        assertThat(times).containsExactly(0L, 1L, HOUR, 2 * HOUR);
        assertThat(rows(source, 0)).isEqualTo("d");
    }

    @Test
    void aScanThatFallsADayBehindTheRetentionFails() {
        assertThatThrownBy(() -> source.scan(0, source.endOffset(), _ -> source.syncAndExpire(27 * HOUR)))
                .hasMessageContaining("expired");
    }

    @Test
    void theLogKnowsHowFarItHasExpiredAfterARestart() throws Exception {
        assertThat(source.expiredUntilMillis()).isEmpty();
        source.syncAndExpire(HOUR + 1);

        assertThat(open("source", NOBODY).expiredUntilMillis()).hasValue(HOUR);
    }

    @Test
    void retentionKeepsAFileUntilAllOfItIsOld() throws Exception {
        source.syncAndExpire(1);

        assertThat(rows(source, 0)).isEqualTo("abcd");
    }

    @Test
    void damageIsRepairedFromAnotherReplicaOrElseFailsTheScan() throws Exception {
        BlockLog copy = copyOfSource();
        cut(files("copy").getFirst(), 1);
        Files.delete(files("copy").get(1));
        assertThat(rows(copy, 0)).isEqualTo("abcd");

        try (RandomAccessFile file =
                new RandomAccessFile(files("source").getFirst().toFile(), "rw")) {
            file.seek(Block.HEADER_BYTES);
            file.write('z');
        }
        assertThatThrownBy(() -> rows(source, 0)).hasMessageContaining("damaged");
    }

    @Test
    void aLostOldestFileDoesNotPassForAnExpiredOne() throws Exception {
        Files.delete(files("source").getFirst());

        BlockLog restarted = open("source", NOBODY);
        restarted.moveEnd(source.endOffset(), BlockLog.Filling.SINGLY);
        restarted.awaitUsable();

        assertThatThrownBy(() -> rows(restarted, 0)).hasMessageContaining("damaged at offset 0");
    }

    @ParameterizedTest
    @CsvSource({"7, 1", "8, 0"})
    void aFileOfAnotherShardOrLedgerCountsAsDamageAndIsRepaired(long ledger, int shard) throws Exception {
        BlockLog copy = copyOfSource();
        source.segments().belongTo(founded(7), 0);
        source.append(2 * HOUR, "e".getBytes(UTF_8));
        copy.segments().belongTo(founded(ledger), shard);
        long offset = copy.endOffset();
        copy.append(2 * HOUR, "x".getBytes(UTF_8));
        copy.segments().belongTo(founded(7), 0);

        try (var mapped = new MappedSegments(copy.segments())) {
            assertThat(mapped.read(offset)).isNull();
        }
        assertThat(rows(copy, 0)).isEqualTo("abcde");
    }

    /** The other writer is a second restore, the ledger that was lost, or one whose blocks named no owner. */
    @ParameterizedTest
    @ValueSource(longs = {71, 7, 0})
    void afterARestoreAnyOtherWritersBlockCountsAsDamageAndIsRepaired(long writer) throws Exception {
        BlockLog copy = copyOfSource();
        long offset = copy.endOffset();
        var restored = new LogOwners(7, 7, List.of(new LogOwners.Restore(70, offset, 0)));
        source.segments().belongTo(restored, 0);
        source.append(2 * HOUR, "e".getBytes(UTF_8));
        copy.segments().belongTo(founded(writer), 0);
        copy.append(2 * HOUR, "x".getBytes(UTF_8));
        copy.segments().belongTo(restored, 0);

        assertThat(rows(copy, 0)).isEqualTo("abcde");
    }

    @Test
    void anEpochFromBeforeTheUpgradeKeepsItsEarlierBlocksAndRefusesAnotherRestoresLaterOnes() throws Exception {
        BlockLog copy = copyOfSource();
        for (BlockLog log : List.of(source, copy)) {
            log.segments().belongTo(founded(7), 0);
            log.append(2 * HOUR, "e".getBytes(UTF_8));
        }
        var upgraded = new LogOwners(7, 70, List.of());
        source.segments().belongTo(upgraded, 0);
        source.append(2 * HOUR, "f".getBytes(UTF_8));
        copy.segments().belongTo(new LogOwners(7, 71, List.of()), 0);
        copy.append(2 * HOUR, "x".getBytes(UTF_8));
        copy.segments().belongTo(upgraded, 0);

        assertThat(rows(copy, 0)).isEqualTo("abcdef");
    }

    private static LogOwners founded(long tag) {
        return new LogOwners(tag, tag, List.of());
    }

    private BlockLog copyOfSource() throws IOException {
        BlockLog copy = open("copy", offset -> {
            try {
                return Optional.of(source.segments()
                        .read(Math.max(offset, source.segments().firstOffset())));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        copy.moveEnd(source.endOffset(), BlockLog.Filling.SINGLY);
        copy.awaitUsable();
        assertThat(copy.isWhole()).isTrue();
        return copy;
    }

    private BlockLog open(String name, Copies copies) throws IOException {
        return new BlockLog(new Segments(folder.resolve(name), Segments.WINS), copies, Throwable::printStackTrace);
    }

    private List<Path> files(String name) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(name))) {
            return files.sorted().toList();
        }
    }

    private static void cut(Path path, int bytes) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(file.length() - bytes);
        }
    }

    private static String rows(BlockLog log, long from) throws Exception {
        List<String> rows = new ArrayList<>();
        log.scan(
                from,
                log.endOffset(),
                block -> rows.add(
                        new String(block.bytes(), block.rowsStart(), block.rowsEnd() - block.rowsStart(), UTF_8)));
        return String.join("", rows);
    }
}
