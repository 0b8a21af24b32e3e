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
