package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Progress;

class ErasureKeeperTest implements Feeder.Source {
    private static final List<Erasure> ALL = List.of(new Erasure(1, 10), new Erasure(2, 20), new Erasure(3, 30));

    @TempDir
    Path dir;

    private final List<Erasure> ofLedger = new ArrayList<>(ALL);
    private long epoch = 1;
    private long copied;
    private List<Long> followed = List.of();

    @Test
    void anEmptyDiskGetsEveryErasureAndGivesThemAllToRestoredBooksBeforeItReports() throws Exception {
        catchUp();
        assertThat(copied).isEqualTo(3);

        epoch = 2;
        copied = 0;
        ofLedger.subList(1, 3).clear();
        catchUp();
        assertThat(copied).isEqualTo(3);
        assertThat(followed).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"erasures", "erasures.checked"})
    void noDamageToOneFileLosesAnErasureOrInventsOne(String name) throws Exception {
        catchUp();
        for (int at = 0; at < 64; at += 3) {
            flip(name, at);
            restore();
        }
        Files.write(dir.resolve(name), new byte[(int) Files.size(dir.resolve(name))]);
        restore();
        Files.delete(dir.resolve(name));
        restore();
    }

    @Test
    void aRecordThatBothFilesLoseIsCopiedAgainAndNeverPassedOverAfterARestore() throws Exception {
        catchUp();
        flip("erasures", 16);
        flip("erasures.checked", 21);
        catchUp();
        restore();

        flip("erasures", 32);
        flip("erasures.checked", 41);
        assertThatThrownBy(this::restore).hasMessageContaining("both lost 1 records");
        assertThatThrownBy(this::catchUp).hasMessageContaining("both lost 1 records");
        assertThat(ofLedger).containsExactlyInAnyOrder(ALL.getFirst(), ALL.getLast());
    }

    private void flip(String name, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(dir.resolve(name));
        bytes[at] ^= 1;
        Files.write(dir.resolve(name), bytes);
    }

    private void restore() throws IOException, InterruptedException {
        epoch += 1_000;
        ofLedger.clear();
        catchUp();
        assertThat(ofLedger).containsExactlyInAnyOrderElementsOf(ALL);
    }

    private void catchUp() throws IOException, InterruptedException {
        try (var file = new ErasureFile(dir)) {
            var keeper = new ErasureKeeper("east", this, file, false);
            while (keeper.copy()) {
                assertThat(keeper.hasCaughtUp()).isFalse();
            }
            assertThat(keeper.hasCaughtUp()).isTrue();
        }
    }

    /** One erasure a batch. */
    @Override
    public Batch ask(Ask ask) {
        ask.remembered().stream().filter(each -> !ofLedger.contains(each)).forEach(ofLedger::add);
        int from = 0;
        if (ask.progress().epoch() == epoch) {
            assertThat(ofLedger).containsExactlyInAnyOrderElementsOf(ALL);
            copied = ask.progress().erasures();
            followed = Ask.decode(ask.encode()).epochs();
            from = (int) copied;
        }
        int to = Math.min(from + 1, ofLedger.size());
        return Batch.ofErasures(
                ask.id(),
                new Progress(epoch, List.of(), to, 0, 0),
                to == ofLedger.size(),
                List.copyOf(ofLedger.subList(from, to)));
    }

    @Override
    public void report(Ask report) {}
}
