package org.tamberlane.escrow.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.bidder.notice.DiskFiles;

class SpoolRoomTest {
    @TempDir
    private Path dataDir;

    @Test
    void aFullDiskTakesEveryShardsSpareCopiesAndNoNeededOne() throws IOException {
        Path equal = copy(0, "1", "wins", "wins");
        Path cutShort = copy(1, "1", "wins", "wi");
        Path ofDamaged = copy(1, "2", "w..s", "wins");
        Path longer = copy(1, "3", "wi", "wins");
        Path alone = Files.writeString(dataDir.resolve("notices-0/2.copy"), "wins");
        var room = room(0);

        room.make();

        assertThat(new Path[] {equal, cutShort, ofDamaged, longer, alone})
                .filteredOn(Files::exists)
                .containsExactly(ofDamaged, longer, alone);
        assertThatIOException().isThrownBy(room::requireRoomForCopies);
    }

    @Test
    void anotherFaultOfTheDiskTakesNoCopy() throws IOException {
        Path equal = copy(0, "1", "wins", "wins");

        room(Long.MAX_VALUE).make();

        assertThat(equal).exists();
    }

    private SpoolRoom room(long free) {
        var files = new DiskFiles() {
            @Override
            public long freeBytes(Path folder) {
                return free;
            }
        };
        return new SpoolRoom(dataDir, dataDir.resolve("notices-0"), files, NOPLogger.NOP_LOGGER);
    }

    private Path copy(int shard, String name, String ofSegment, String ofCopy) throws IOException {
        Path folder = Files.createDirectories(dataDir.resolve("notices-" + shard));
        Files.writeString(folder.resolve(name + ".spool"), ofSegment);
        return Files.writeString(folder.resolve(name + ".copy"), ofCopy);
    }
}
