package org.tamberlane.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

/** The books read their own history while they apply an entry, so every replica must get the same or stop. */
class HistoryFilesTest {
    private static final byte[] RECORD = {1, 2, 3};

    @TempDir
    private Path folder;

    private final Queue<Supplier<Optional<List<Block>>>> peersAnswers = new ArrayDeque<>();

    @Test
    void theBooksRecallWhatTheyHaveJustAppended() throws IOException {
        try (HistoryFiles files = open()) {
            files.append(0, RECORD);

            assertThat(files.recall(0)).isEqualTo(RECORD);
        }
    }

    /** The applying thread writes once it has let go of the books, and the leader may then look a win up. */
    @Test
    void aRecallBesideAFlushWritesEachRecordOnce() throws Exception {
        try (HistoryFiles files = open();
                var applying = Executors.newSingleThreadExecutor()) {
            long end = 0;
            for (int round = 0; round < 2_000; round++) {
                long address = end;
                files.append(address, RECORD);
                end += HistoryFiles.FRAME_BYTES + RECORD.length;
                var hasBegun = new AtomicBoolean();
                Future<?> flushed = applying.submit(() -> {
                    hasBegun.set(true);
                    files.flush();
                });
                while (!hasBegun.get()) {
                    Thread.onSpinWait();
                }

                assertThat(files.recall(address)).isEqualTo(RECORD);
                flushed.get();
                assertThat(files.blocks().endOffset()).isEqualTo(end);
            }
        }
    }

    @Test
    void aDamagedRecordWaitsForAPeerAndAFailureStopsOnlyThisReplica() throws IOException {
        try (HistoryFiles files = open()) {
            files.append(0, RECORD);
            files.flush();
            List<Block> sound = files.blocks().segments().read(0);
            try (Stream<Path> stored = Files.list(folder)) {
                Path file = stored.findFirst().orElseThrow();
                Files.write(file, new byte[(int) Files.size(file)]);
            }

            peersAnswers.add(() -> {
                throw new IllegalStateException("a fault of this replica alone");
            });
            assertThatThrownBy(() -> files.recall(0)).isInstanceOf(UncheckedIOException.class);
            peersAnswers.add(Optional::empty);
            peersAnswers.add(() -> Optional.of(sound));
            assertThat(files.recall(0)).isEqualTo(RECORD);
        }
    }

    private HistoryFiles open() throws IOException {
        return new HistoryFiles(new BlockLog(
                new Segments(folder, Segments.HISTORY),
                _ -> peersAnswers.remove().get(),
                Throwable::printStackTrace));
    }
}
