package org.tamberlane.bidder.log;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.framing.GzipStream;

/** A folder of gzipped lines within a limit of bytes, for one thread. A file gets its final name once it is whole. */
final class LogFiles {
    private static final String FINISHED = ".jsonl.gz";
    private static final String OPEN = ".open";
    private static final long LONGEST_OPEN_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long LARGEST_FILE_BYTES = 256 << 20;
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "uuuuMMdd'T'HHmmss.SSSSSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private final Path folder;
    private final long maxBytes;
    private final long fileBytes;
    private final LongAdder deletedFiles;
    private @Nullable OutputStream out;
    private Path open;
    private long openedNanos;

    LogFiles(Path folder, long maxBytes, LongAdder deletedFiles) {
        this.folder = folder;
        this.maxBytes = maxBytes;
        this.deletedFiles = deletedFiles;
        fileBytes = Math.min(maxBytes / 10, LARGEST_FILE_BYTES);
        open = folder;
    }

    /** Writes the first of some whole lines, and returns where it stopped. Just those may be lost if it throws. */
    int write(byte[] lines, int from, int to) throws IOException {
        int end = (int) Math.min(to, from + fileBytes / 2);
        while (lines[end - 1] != '\n') {
            end++;
        }
        OutputStream file = out == null ? start() : out;
        try {
            file.write(lines, from, end - from);
            if (Files.size(open) >= fileBytes) {
                finish();
            }
        } catch (IOException e) {
            out = null;
            try (file) {
                throw e;
            }
        }
        return end;
    }

    void finishIfDue() throws IOException {
        if (System.nanoTime() - openedNanos >= LONGEST_OPEN_NANOS) {
            finish();
        }
    }

    void finish() throws IOException {
        OutputStream file = out;
        if (file != null) {
            out = null;
            file.close();
            Files.move(open, finished(open), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Finishes the files that a crash or a failed write left open, with the whole lines that they have. */
    void recover() throws IOException {
        Files.createDirectories(folder);
        Path draft = folder.resolve("recovering");
        for (Path cut : list(OPEN)) {
            try (var lines = new BufferedOutputStream(compressing(draft))) {
                copyWholeLines(cut, lines);
            }
            Files.move(draft, finished(cut), StandardCopyOption.ATOMIC_MOVE);
            Files.delete(cut);
        }
    }

    private static void copyWholeLines(Path cut, OutputStream to) throws IOException {
        var line = new ByteArrayOutputStream();
        byte[] part = new byte[1 << 16];
        try (InputStream file = Files.newInputStream(cut);
                var in = new GZIPInputStream(file)) {
            for (int count = in.read(part); count >= 0; count = in.read(part)) {
                int end = count;
                while (end > 0 && part[end - 1] != '\n') {
                    end--;
                }
                if (end > 0) {
                    line.writeTo(to);
                    line.reset();
                    to.write(part, 0, end);
                }
                line.write(part, end, count - end);
            }
        } catch (EOFException | ZipException _) {
            // This is where it was cut off.
        }
    }

    private OutputStream start() throws IOException {
        recover();
        // The new file may pass its size by one write.
        long room = maxBytes - 2 * fileBytes;
        for (Path file : list(FINISHED).reversed()) {
            room -= file.toFile().length(); // Zero if a shipper has just taken it.
            if (room < 0 && Files.deleteIfExists(file)) {
                deletedFiles.increment();
            }
        }
        open = folder.resolve(TIME.format(Instant.now()) + "-" + folder.getFileName() + OPEN);
        openedNanos = System.nanoTime();
        OutputStream file = compressing(open);
        out = file;
        return file;
    }

    private List<Path> list(String ending) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }

    private static Path finished(Path open) {
        String name = open.getFileName().toString();
        return open.resolveSibling(name.substring(0, name.length() - OPEN.length()) + FINISHED);
    }

    private static OutputStream compressing(Path file) throws IOException {
        return new GzipStream(Files.newOutputStream(file));
    }
}
