package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFilesTest {
    @Test
    void aListingFromBeforeTheFirstSnapshotDoesNotFailOrHideIt(@TempDir Path logs) throws IOException {
        var folder = new ShardFolder(logs, 0);
        folder.format(1);
        var snapshots = new SnapshotFiles(folder);
        snapshots.publish(TermIndex.valueOf(1, 7), snapshots.write(out -> out.write(1)));

        // What a reader does whose listing of the folder found nothing.
        snapshots.updateLatestSnapshot(null);

        assertThat(snapshots.getLatestSnapshot().getIndex()).isEqualTo(7);
    }
}
