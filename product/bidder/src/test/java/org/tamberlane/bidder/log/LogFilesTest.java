package org.tamberlane.bidder.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.node.config.AuctionLogConfig;

class LogFilesTest {
    private final LongAdder deleted = new LongAdder();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> written = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void theFolderStaysWithinItsLimitAndKeepsTheNewestLines() throws IOException {
        var files = new LogFiles(folder, 20_000, deleted);
        for (int batch = 0; batch < 50; batch++) {
            write(files, random.nextInt(1, 3_000));
            assertThat(list().stream().mapToLong(file -> file.toFile().length()).sum())
                    .isLessThanOrEqualTo(20_000);
        }
        files.finish();
        List<String> kept = finishedLines();
        assertThat(list().stream().mapToLong(file -> file.toFile().length()).sum())
                .isGreaterThan(15_000);
        assertThat(kept)
                .hasSizeGreaterThan(700)
                .isEqualTo(written.subList(written.size() - kept.size(), written.size()));
        assertThat(deleted.sum()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aStartFinishesWhatACrashLeftOpen(int lostBytes) throws IOException {
        write(new LogFiles(folder, 1 << 30, deleted), 10_000);
        assertThat(finishedLines()).isEmpty();
        byte[] open = Files.readAllBytes(list().getFirst());
        Files.write(list().getFirst(), Arrays.copyOf(open, open.length - lostBytes));

        new LogFiles(folder, 1 << 30, deleted).recover();
        List<String> kept = finishedLines();
        assertThat(kept).hasSizeGreaterThanOrEqualTo(10_000 - lostBytes / 5).isEqualTo(written.subList(0, kept.size()));
        assertThat(list()).hasSize(1);
    }

    @Test
    @Timeout(60)
    void linesThatTheWriterIsBehindForOrCannotWriteAreCounted() throws Exception {
        Files.writeString(folder.resolve("bidder"), "a file in the folder's place");
        var log =
                new AuctionLog(new AuctionLogConfig(folder, BigDecimal.ONE, BigDecimal.ONE, 1 << 30), "bidder", "east");
        AuctionLines lines = log.newLines(() -> Rates.NONE);
        for (int i = 0; i < 100_000; i++) {
            lines.click(new NoticeFields());
        }
        assertThat(log.droppedLines()).isBetween(1L, 99_999L);
        log.start();
        log.close();
        while (log.droppedLines() < 100_000) {
            Thread.sleep(10);
        }
        assertThat(log.droppedLines()).isEqualTo(100_000);
    }

    private void write(LogFiles files, int count) throws IOException {
        List<String> lines = random.longs(count).mapToObj(Long::toString).toList();
        written.addAll(lines);
        byte[] bytes = (String.join("\n", lines) + "\n").getBytes(UTF_8);
        for (int at = 0; at < bytes.length; ) {
            at = files.write(bytes, at, bytes.length);
        }
    }

    private List<String> finishedLines() throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path file : list()) {
            if (file.toString().endsWith(".jsonl.gz")) {
                try (var in = new GZIPInputStream(Files.newInputStream(file))) {
                    lines.addAll(new String(in.readAllBytes(), UTF_8).lines().toList());
                }
            }
        }
        return lines;
    }

    private List<Path> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
