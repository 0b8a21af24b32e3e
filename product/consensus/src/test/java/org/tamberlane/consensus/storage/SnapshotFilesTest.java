package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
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

    @Test
    void aSnapshotOfOverTwoGibibytesIsNotTakenForDamaged(@TempDir Path logs) throws IOException {
        Path file = logs.resolve("sparse");
        try (var zeros = new RandomAccessFile(file.toFile(), "rw")) {
            zeros.setLength(2049L << 20);
        }
        MD5Hash checksum = MD5Hash.newInstance(HexFormat.of().parseHex("4555da35a7064cc499ba1e3f6fa1993a"));
        var snapshot = new SingleFileSnapshotInfo(new FileInfo(file, checksum), TermIndex.valueOf(1, 7));

        assertThatCode(() -> new SnapshotFiles(new ShardFolder(logs, 0)).verify(snapshot))
                .doesNotThrowAnyException();
    }
}
