package org.tamberlane.bidder.notice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.bidder.notice.Samples.win;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SpoolKeeperTest {
    @Test
    void aStalledWriteCountsAsRefusedAndStillLandsIfTheDiskRecovers(@TempDir Path dataDir) throws Exception {
        var spool = new Spool(0, dataDir);
        var committed = new CompletableFuture<Void>();
        try (var keeper = new SpoolKeeper(spool, _ -> CompletableFuture.completedFuture(null))) {
            synchronized (spool) { // As if an earlier write had not returned.
                assertThat(keeper.save(List.of(win(1)), committed).get()).isFalse();
                assertThat(committed).isNotDone();
            }
            committed.get();
        }
    }
}
