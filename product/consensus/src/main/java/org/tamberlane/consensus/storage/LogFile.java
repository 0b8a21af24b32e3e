package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What one of Ratis's segment files really holds.
 *
 * @param namedEnd the last entry by its name, or {@link #OPEN}
 * @param last the last of the sound entries that it begins with, or the index before {@code start}
 * @param soundBytes where those entries end
 */
record LogFile(Path file, long start, long namedEnd, TermIndex last, int soundBytes, Tail tail) {
    static final String OPEN_PREFIX = "log_inprogress_";

    private static final long OPEN = -1;
    private static final String NAME = OPEN_PREFIX + "[0-9]{1,18}|log_[0-9]{1,18}-[0-9]{1,18}";

    /** What follows the sound entries. */
    enum Tail {
        NOTHING,
        /** A write that broke off, and so was never acknowledged. */
        TORN,
        DAMAGED
    }

    /** In the log's order. */
    static List<LogFile> readAll(Path folder) throws IOException {
        List<LogFile> files = new ArrayList<>();
        for (Path file : Lookups.list(folder, NAME)) {
            files.add(read(file));
        }
        files.sort(Comparator.comparingLong(LogFile::start));
        return files;
    }

    private static LogFile read(Path file) throws IOException {
        String[] range =
                file.getFileName().toString().replaceAll("^[a-z_]+", "").split("-", -1);
        long start = Long.parseLong(range[0]);
        long namedEnd = range.length > 1 ? Long.parseLong(range[1]) : OPEN;
        var bytes = new SegmentBytes(Files.readAllBytes(file));
        Optional<TermIndex> last = bytes.lastSoundEntry();
        long end = start + bytes.soundEntries() - 1;
        boolean isNamedRightly =
                last.map(TermIndex::getIndex).orElse(start - 1) == end && (namedEnd == OPEN || end <= namedEnd);
        if (!isNamedRightly) {
            return new LogFile(file, start, namedEnd, TermIndex.valueOf(0, start - 1), 0, Tail.DAMAGED);
        }
        Tail tail = Tail.DAMAGED;
        if (!bytes.hasMore() || (namedEnd != OPEN && end == namedEnd)) {
            tail = Tail.NOTHING;
        } else if (namedEnd == OPEN && !bytes.isDamaged()) {
            tail = Tail.TORN;
        }
        return new LogFile(file, start, namedEnd, last.orElse(TermIndex.valueOf(0, end)), bytes.soundBytes(), tail);
    }

    long end() {
        return last.getIndex();
    }

    boolean isOpen() {
        return namedEnd == OPEN;
    }

    boolean isEmpty() {
        return end() < start;
    }

    /** Whether it has all that its name promises, and nothing that is damaged. */
    boolean isSound() {
        return tail != Tail.DAMAGED && end() >= namedEnd;
    }

    /** Leaves only the sound entries, under a name that says so. Only the log's last file may stay open. */
    void trim(boolean isLast) throws IOException {
        if (isEmpty()) {
            Files.delete(file);
            return;
        }
        if (tail != Tail.NOTHING) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(soundBytes).force(true);
            }
        }
        if (isOpen() ? !isLast : end() != namedEnd) {
            Files.move(file, file.resolveSibling("log_" + start + "-" + end()), StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
