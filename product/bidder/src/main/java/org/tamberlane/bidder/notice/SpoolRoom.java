package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On a full disk, a win of any shard that is only in memory needs the room more than a segment's copy does. */
final class SpoolRoom {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolRoom.class);
    /** More than any append needs. */
    private static final long ROOM_BYTES = 32 << 20;

    private final Path dataDir;
    private final LongSupplier freeBytes;

    SpoolRoom(Path dataDir, LongSupplier freeBytes) {
        this.dataDir = dataDir;
        this.freeBytes = freeBytes;
    }

    private boolean isShort() {
        return freeBytes.getAsLong() < ROOM_BYTES;
    }

    void requireRoomForCopies() throws IOException {
        if (isShort()) {
            throw new IOException("the disk is nearly full");
        }
    }

    /** Deletes copies that hold nothing beyond their segments, until there is room. */
    void make() {
        try (var folders = Files.newDirectoryStream(dataDir, Spool.FOLDER_PREFIX + "*")) {
            for (Path folder : folders) {
                try (var copies = Files.newDirectoryStream(folder, "*" + Spool.COPY_SUFFIX)) {
                    for (Path copy : copies) {
                        if (!isShort()) {
                            return;
                        }
                        deleteIfSpare(copy);
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot make room in the notice spool", e);
        }
    }

    private static void deleteIfSpare(Path copy) {
        Path file = copy.resolveSibling(copy.getFileName().toString().replace(Spool.COPY_SUFFIX, Spool.SUFFIX));
        try {
            long differsAt = Files.mismatch(file, copy);
            if (differsAt < 0 || differsAt == Files.size(copy)) {
                Files.delete(copy);
            }
        } catch (IOException e) {
            LOG.debug("{} stays, as it can't be compared with its segment", copy, e);
        }
    }
}
