package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    @Test
    void anEmptyDiskGetsEveryErasureAndGivesThemAllToRestoredBooksBeforeItReports() throws Exception {
        catchUp();
        assertThat(copied).isEqualTo(3);

        epoch = 2;
        copied = 0;
        ofLedger.subList(1, 3).clear();
        catchUp();
        assertThat(copied).isEqualTo(3);
    }

    private void catchUp() throws IOException, InterruptedException {
        try (var file = new ErasureFile(dir)) {
            var keeper = new ErasureKeeper("east", this, file);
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
