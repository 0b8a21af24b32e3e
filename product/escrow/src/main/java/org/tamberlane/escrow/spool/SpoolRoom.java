package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;

/** On a full disk, a win of any shard that is only in memory needs the room more than a segment's copy does. */
record SpoolRoom(Path dataDir, Path folder, SpoolFiles files, Logger log) {
    /** More than any append needs. */
    static final long ROOM_BYTES = 32 << 20;

    private boolean isShort() {
        return files.freeBytes(folder) < ROOM_BYTES;
    }

    void requireRoomForCopies() throws IOException {
        if (isShort()) {
            throw new IOException("the disk is nearly full");
        }
    }

    /** Deletes copies that hold nothing beyond their segments, until there is room. */
    void make() {
        try {
            for (Path ofShard : named(dataDir, SpoolFolder.PREFIX, "")) {
                for (Path copy : named(ofShard, "", SpoolFolder.COPY)) {
                    if (!isShort()) {
                        return;
                    }
                    deleteIfSpare(copy);
                }
            }
        } catch (IOException e) {
            log.debug("Cannot make room in the notice spool", e);
        }
    }

    private List<Path> named(Path parent, String prefix, String suffix) throws IOException {
        return files.list(parent).stream()
                .filter(each -> each.getFileName().toString().startsWith(prefix)
                        && each.toString().endsWith(suffix))
                .toList();
    }

    private void deleteIfSpare(Path copy) {
        Path file = copy.resolveSibling(copy.getFileName().toString().replace(SpoolFolder.COPY, SpoolFolder.SEGMENT));
        try {
            ByteBuffer original = files.readAll(file);
            ByteBuffer copied = files.readAll(copy);
            int differsAt = original.mismatch(copied);
            if (differsAt < 0 || differsAt == copied.limit()) {
                files.delete(copy);
            }
        } catch (IOException e) {
            log.debug("{} stays, as it can't be compared with its segment", copy, e);
        }
    }
}
