package org.tamberlane.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ShortReplayTest {
    @Test
    void aSmallStateRestartsFromASnapshotLongBeforeItsLogIsFull(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder)) {
            cluster.snapshotEveryBytes = 128 << 20;
            cluster.found().start(TestCluster.ALL);
            cluster.commit(1_000, 4);
            String leader = cluster.leader();

            cluster.stop(leader);
            cluster.start(leader);

            assertThat(cluster.state(leader).restores()).isPositive();
            cluster.assertNothingLost();
        }
    }
}
