package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.ledger.folder.DataDir;

class FirstReleaseOriginTest {
    private static final String[] ALL = {"us-east-ledger-1", "us-east-ledger-2", "us-east-ledger-3"};

    @Test
    void itsDisksAreNoKinOfThoseThatALaterReleaseHasRestoredNorOfAnyOtherOnceOpened(@TempDir Path folder)
            throws Exception {
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("written-by-0.1.0.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        try (var fleet = new TestFleet(folder, ALL)) {
            fleet.start(ALL);
            fleet.awaitReady(ALL);

            Origin origin =
                    new OriginFile(new DataDir(fleet.config().ledger(ALL[0]).dataDir()).log()).read();

            assertThat(origin.isKinOf(new Origin(Origin.Stage.FOUNDED, "", Map.of(), 7)))
                    .isFalse();
            for (String name : ALL) {
                var file =
                        new OriginFile(new DataDir(fleet.config().ledger(name).dataDir()).log());
                long untilNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
                while (file.read().isKinOf(Origin.UNNAMED)) {
                    assertThat(System.nanoTime() - untilNanos)
                            .as("%s refuses unmarked disks", name)
                            .isNegative();
                    Thread.sleep(50);
                }
            }
            fleet.stop(ALL);
            fleet.start(ALL);
            fleet.awaitReady(ALL);
        }
    }
}
