package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.tamberlane.escrow.spool.SpoolFiles.Output;

/** One shard's folder: the names of its files, and what all that write there share. */
final class SpoolFolder {
    static final String PREFIX = "notices-";
    static final String SEGMENT = ".spool";
    static final String PAGE = ".recent";
    static final String REFUSED = ".refused";
    static final String COPY = ".copy";
    static final String SUMS = ".sums";
    static final int NUMBER_DIGITS = 18;

    private static final int PROBE_BYTES = 64 * 1024;

    final int shard;
    final Path path;
    final SpoolFiles files;
    final SpoolRoom room;
    final Logger log;
    final FirstWrites firstWrites;
    private volatile boolean copyFailed;

    SpoolFolder(int shard, Path dataDir, SpoolFiles files, Logger log) throws IOException {
        this.shard = shard;
        this.files = files;
        this.log = log;
        firstWrites = new FirstWrites(log);
        path = dataDir.resolve(PREFIX + shard);
        room = new SpoolRoom(dataDir, path, files, log);
        files.createFolder(path);
        files.syncFolder(dataDir);
    }

    Path fileOf(long number, String suffix) {
        String digits = Long.toString(number);
        return path.resolve("0".repeat(NUMBER_DIGITS - digits.length()) + digits + suffix);
    }

    /** {@code 1.spool} has {@code 1.copy}, and {@code 1.recent} has {@code 1.recent.copy}. */
    static Path sibling(Path file, String suffix) {
        return file.resolveSibling(file.getFileName().toString().replace(SEGMENT, "") + suffix);
    }

    /** Makes new files' names durable. */
    void sync() throws IOException {
        files.syncFolder(path);
    }

    /** Returns only if the disk takes a write and syncs it. */
    void probe() throws IOException {
        Path probe = path.resolve("probe");
        try (Output file = files.open(probe)) {
            files.delete(probe);
            file.write(ByteBuffer.allocate(PROBE_BYTES), 0);
            file.sync();
        }
    }

    Output openCopy(Path copy) throws IOException {
        room.requireRoomForCopies();
        return files.open(copy);
    }

    void noteCopy() {
        copyFailed = false;
    }

    /** A copy that can't be written refuses no win. */
    void noteFailedCopy(Path copy, IOException failure) {
        if (!copyFailed) {
            log.warn("Cannot write {}, so wins are on disk only once: {}", copy, failure.toString());
        }
        copyFailed = true;
    }
}
